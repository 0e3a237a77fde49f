// The node weighs each deal before it is sent. One that looks like a slip, or like a twin, needs a tick.

import { ApiError, call } from './api.js';
import { html, show } from './dom.js';
import { describeRequest } from './requests.js';
import { proposalsOf } from './waiting.js';
import { warning } from './widgets.js';

/** For a call that comes before the command, so that its failure is not taken for the command's. */
export function unsent(error) {
  throw error instanceof ApiError ? new Error(`Nothing was sent. ${error.message}`) : error;
}

async function slipsAmong(party, requests) {
  const hasADeal = requests.some((each) => each.open || each.update || each.settle || each.decide);
  return hasADeal ? (await call('GetDoubts', { party, requests })).doubts : [];
}

/** A node that is away takes a payment when it is back, so this does not hold one up. */
async function twinsAmong(party, requests) {
  const sentences = (await Promise.all(requests.map((each) => describeRequest(each)))).filter(Boolean);
  const waiting = sentences.length > 0 ? await proposalsOf(party).catch(() => []) : [];
  return waiting.some(({ sentence }) => sentences.includes(sentence)) ? ['the same already waits for a second approval'] : [];
}

/**
 * Gives 'none', 'ticked', or 'shown' if it has just put a doubt and its box into a form's output. Editing a field
 * empties the output, so a tick is only ever for what was typed when its doubt was shown.
 */
export async function doubtsOf(party, requests, output) {
  const doubts = await Promise.all([slipsAmong(party, requests), twinsAmong(party, requests)]).catch(unsent);
  const doubt = doubts.flat().filter(Boolean).join('; ');
  if (!doubt) return 'none';
  if (output.querySelector('[name=meant]:checked')?.closest('[data-key]').dataset.key === doubt) return 'ticked';
  show(output, html('div', { 'data-key': doubt },
    warning(`Nothing was sent, since ${doubt}.`),
    html('label', { class: 'checkbox' }, html('span', {}, 'I mean it'), html('input', { name: 'meant', type: 'checkbox' }))));
  return 'shown';
}
