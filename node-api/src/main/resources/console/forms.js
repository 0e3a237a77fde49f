// Dialogs that ask before a command is sent.

import { caller } from './caller.js';
import { html, show } from './dom.js';
import { doubtsOf } from './doubts.js';
import { notice } from './notices.js';
import { execute } from './orders.js';
import { button, warning } from './widgets.js';

/** A button, if the token's role is at least the given one. The node checks again. */
export const action = (role, label, onclick, kind) => caller.isAtLeast(role) && button(label, onclick, kind);

/** The party that the page shows. A form is only ever for that one. */
let shownParty;

const closeForms = () => document.querySelectorAll('dialog').forEach((box) => box.close());

/** Closes the form of the page that is being left. */
export function turnTo(party) {
  shownParty = party;
  closeForms();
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
 * `preview(read)` draws what the form would do, as soon as its fields can be read.
 * A field for money has `echo(text, read)`, which words what is typed as it will be sent.
 */
export function dialog(party, { title, about, fields = [], steps, preview }) {
  // A form that had to wait for the node may come after the page has turned, or after its twin.
  if (party !== shownParty || document.querySelector('dialog[open]')) return;
  const output = html('div', { class: 'output', 'aria-live': 'polite' });
  const previewed = html('div', { class: 'output', 'aria-live': 'polite' });
  const echoes = new Map(fields.filter(({ echo }) => echo).map((field) => [field, html('small', { class: 'echo' })]));
  const controls = html('fieldset', {},
    fields.map((field) => html('label', { class: field.type }, html('span', {}, field.label), input(field), echoes.get(field))),
    previewed,
    output,
    html('div', { class: 'buttons' },
      button('Back', () => box.close()),
      Object.keys(steps).map((label, place, all) =>
        html('button', { value: label, class: place === all.length - 1 && 'primary' }, label))));
  const form = html('form', { onsubmit, oninput },
    html('h2', {}, `${party} · ${title}`), about && html('div', { class: 'note' }, about), controls);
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

  function echoOf({ name, echo }) {
    try {
      return read.changed(name) && `Read as ${echo(read(name), read)}`;
    } catch (error) {
      return `This ${error.message}`;
    }
  }

  function oninput({ target }) {
    if (output.contains(target)) return;
    show(output);
    echoes.forEach((line, field) => show(line, echoOf(field)));
    try {
      show(previewed, preview?.(read));
    } catch {
      // A field is not finished. Sending the form says which.
      show(previewed);
    }
  }

  async function onsubmit(event) {
    event.preventDefault();
    controls.disabled = true;
    try {
      if (!(await steps[event.submitter.value](read, output))) box.close();
    } catch (error) {
      if (box.open) show(output, warning(error.message));
      else if (shownParty) notice('bad', `${party} · ${title}: ${error.message}`);
    }
    controls.disabled = false;
  }

  document.body.append(box);
  box.showModal();
}

/**
 * A dialog for the command, or the list of commands, that `command(read)` builds.
 * Notices call it by `summary(read)`, and `done` words its success.
 */
export function ask(party, { title, verb, about, fields, preview, command, summary = () => title, done }) {
  const send = async (read, output) => {
    const commands = [await command(read)].flat();
    return (await doubtsOf(party, commands, output)) === 'shown' || execute(party, summary(read), commands, done);
  };
  dialog(party, { title, about, fields, preview, steps: { [verb]: send } });
}
