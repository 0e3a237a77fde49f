// Dialogs that ask before a command is sent, and notices that say how it ended.

import { request } from './api.js';
import { html, show } from './dom.js';
import { button, warning } from './widgets.js';

const NOTICE_MS = 5000;
const RANKS = ['MONITOR', 'READ_ONLY', 'TRADING', 'ADMIN', 'OPERATOR'];

export const caller = { role: 'MONITOR' };

/** A button, if the token's role is at least the given one. The node checks again. */
export const action = (role, label, onclick, kind) =>
  RANKS.indexOf(caller.role) >= RANKS.indexOf(role) && button(label, onclick, kind);

/** Without buttons it goes by itself. With them it stays until one is pressed. */
export function notice(tone, text, buttons = {}) {
  const box = html('div', { class: `notice ${tone}` }, html('span', {}, text));
  for (const [label, work] of Object.entries(buttons)) {
    box.append(button(label, () => { box.remove(); work(); }));
  }
  if (box.children.length === 1) setTimeout(() => box.remove(), NOTICE_MS);
  document.getElementById('notices').append(box);
}

export const complain = (error) => notice('bad', error.message, { Close() {} });

/** Throws if it failed. If it is pending, it can be asked about again under the same request id. */
async function report(title, send) {
  const result = await send();
  if (result.outcome === 'FAILED') throw new Error(`${result.code}: ${result.detail}`);
  if (result.outcome === 'DONE') {
    document.querySelector('.notice.good')?.remove();
    notice('good', `${title}: done.`);
  } else {
    notice('warn', `${title} is pending (${result.detail}). It may still happen, so do not enter it again.`, {
      Check: () => report(title, send).catch(complain),
      Close() {},
    });
  }
}

export const execute = (party, title, command) => report(title, request(party, command));

function input({ name, value = '', options, type, hint, optional, choices }) {
  if (options) {
    return html('select', { name }, options.map((each) => html('option', { selected: each === value }, each)));
  }
  if (type === 'checkbox') return html('input', { name, type, checked: value === true });
  const suggestions = choices && `${name}-choices`;
  return [
    html('input', { name, type, value, placeholder: hint, required: !optional, list: suggestions, autocomplete: 'off' }),
    choices && html('datalist', { id: suggestions }, choices.map((each) => html('option', {}, each))),
  ];
}

/**
 * Opens a modal form. Each step is `async (read, output) => keepOpen`, under its button's label,
 * and `read(name, parser)` gives a field's value or throws an error that names the field.
 */
export function dialog({ title, about, fields = [], steps }) {
  const output = html('div', { class: 'output', 'aria-live': 'polite' });
  const controls = html('fieldset', {},
    fields.map((field) => html('label', { class: field.type }, html('span', {}, field.label), input(field))),
    output,
    html('div', { class: 'buttons' },
      button('Back', () => box.close()),
      Object.keys(steps).map((label, place, all) =>
        html('button', { value: label, class: place === all.length - 1 && 'primary' }, label))));
  const form = html('form', { onsubmit, oninput: () => show(output) },
    html('h2', {}, title), about && html('div', { class: 'note' }, about), controls);
  const box = html('dialog', { 'aria-label': title, onclose: () => box.remove() }, form);

  function read(name, parse = (text) => text) {
    const field = form.elements[name];
    if (field.type === 'checkbox') return field.checked;
    if (field.type === 'file') return field.files[0];
    try {
      return parse(field.value.trim());
    } catch (error) {
      const { label } = fields.find((each) => each.name === name);
      throw new Error(`${label}: '${field.value}' ${error.message}.`);
    }
  }

  async function onsubmit(event) {
    event.preventDefault();
    controls.disabled = true;
    try {
      if (!(await steps[event.submitter.value](read, output))) box.close();
    } catch (error) {
      if (box.open) show(output, warning(error.message));
      else complain(error);
    }
    controls.disabled = false;
  }

  document.body.append(box);
  box.showModal();
}

/** A dialog for the command, or the list of commands, that `command(read)` builds. */
export function ask(party, { title, verb, about, fields, command }) {
  async function send(read) {
    for (const each of [command(read)].flat()) await execute(party, title, each);
  }
  dialog({ title, about, fields, steps: { [verb]: send } });
}
