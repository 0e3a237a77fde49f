// Dialogs that ask before a command is sent, and notices that say how it ended.

import { request } from './api.js';
import { html, show } from './dom.js';
import { button, warning } from './widgets.js';

const NOTICE_MS = { good: 5000, warn: 60_000, bad: 60_000 };
const ASK_AGAIN_MS = 2000;
const RANKS = ['MONITOR', 'READ_ONLY', 'TRADING', 'ADMIN', 'OPERATOR'];

export const caller = { role: 'MONITOR' };

/** A button, if the token's role is at least the given one. The node checks again. */
export const action = (role, label, onclick, kind) =>
  RANKS.indexOf(caller.role) >= RANKS.indexOf(role) && button(label, onclick, kind);

/** Counts sign-outs, so that an answer which comes after one is dropped. */
let session = 0;

export function dismissAll() {
  session++;
  document.getElementById('notices').replaceChildren();
  document.querySelectorAll('dialog').forEach((box) => box.close());
}

function lastingNotice(tone, text) {
  const box = html('div', { class: `notice ${tone}` }, html('span', {}, text), button('Close', () => box.remove()));
  document.getElementById('notices').append(box);
  return box;
}

export function notice(tone, text) {
  const box = lastingNotice(tone, text);
  setTimeout(() => box.remove(), NOTICE_MS[tone]);
}

export const complain = (error) => notice('bad', error.message);

/** Throws if it failed. */
function conclude(title, result) {
  if (result.outcome === 'FAILED') throw new Error(`${result.code}: ${result.detail}`);
  document.querySelector('.notice.good')?.remove();
  notice('good', `${title}: done.`);
}

/** Repeats a pending request under its id until it ends, also if its notice has been closed. */
async function follow(title, send, detail) {
  const began = session;
  const box = lastingNotice('warn', `${title} is pending (${detail}). It may still happen, so do not enter it again.`);
  try {
    let result;
    do {
      await new Promise((resume) => setTimeout(resume, ASK_AGAIN_MS));
      if (began !== session) return;
      result = await send();
    } while (result.outcome === 'PENDING');
    if (began === session) conclude(title, result);
  } catch (error) {
    if (began === session) notice('bad', `${title}: ${error.message}`);
  } finally {
    box.remove();
  }
}

/** Throws if it fails at once. */
export async function execute(party, title, command) {
  const began = session;
  const send = request(party, command);
  const result = await send();
  if (began !== session) return;
  if (result.outcome === 'PENDING') follow(title, send, result.detail);
  else conclude(title, result);
}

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
 * and `read(name, parser)` gives a field's value or throws an error that names the field. `read.changed` gives
 * undefined for a field that was left as it was, so that a form which has stood open undoes nobody else's change.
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

  read.changed = (name, parse) => {
    const { type, checked, value } = form.elements[name];
    const shown = fields.find((each) => each.name === name).value ?? '';
    return (type === 'checkbox' ? checked : value) === shown ? undefined : read(name, parse);
  };

  async function onsubmit(event) {
    event.preventDefault();
    const began = session;
    controls.disabled = true;
    try {
      if (!(await steps[event.submitter.value](read, output))) box.close();
    } catch (error) {
      if (box.open) show(output, warning(error.message));
      else if (began === session) complain(error);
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
