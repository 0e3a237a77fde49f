// The node weighs each deal before it is sent. One that looks like a slip needs a tick.

import { call } from './api.js';
import { html, show } from './dom.js';
import { warning } from './widgets.js';

/**
 * Gives 'none', 'ticked', or 'shown' if it has just put a doubt and its box into a form's output. Editing a field
 * empties the output, so a tick is only ever for what was typed when its doubt was shown.
 */
export async function doubtsOf(party, requests, output) {
  if (!requests.some((each) => each.open || each.update || each.settle || each.decide)) return 'none';
  const { doubts } = await call('GetDoubts', { party, requests });
  const doubt = doubts.filter(Boolean).join('; ');
  if (!doubt) return 'none';
  if (output.querySelector('[name=meant]:checked')?.closest('[data-key]').dataset.key === doubt) return 'ticked';
  show(output, html('div', { 'data-key': doubt },
    warning(`Nothing was sent, since ${doubt}.`),
    html('label', { class: 'checkbox' }, html('span', {}, 'I mean it'), html('input', { name: 'meant', type: 'checkbox' }))));
  return 'shown';
}
