// The small pieces that every view is made of.

import { list } from './api.js';
import { html, svg } from './dom.js';
import { change, words } from './format.js';

const PAGE = 12;
const TONES = {
  good: ['LIVE', 'ACTIVE', 'OPEN', 'OPENED'],
  warn: ['INVITED', 'OPENING', 'INSTALLING', 'LEAVING', 'RECOVERING', 'CLOSING', 'WAITING', 'RETRYING'],
  bad: ['DISPUTED', 'FROZEN', 'FAILED', 'DIFFERS', 'OPENED_DIFFERENTLY', 'EXPIRED'],
};

export const note = (...text) => html('p', { class: 'note' }, text);
export const warning = (...text) => html('p', { class: 'warning' }, text);

export const button = (label, onclick, kind) =>
  html('button', { type: 'button', class: kind, onclick }, label);

export const address = (view, party, more = {}) =>
  `#${new URLSearchParams({ view, party, ...more })}`;

export const link = (text, view, party, more) => html('a', { href: address(view, party, more) }, text);

export function badge(name) {
  const tone = Object.keys(TONES).find((each) => TONES[each].includes(name)) ?? '';
  return html('span', { class: `badge ${tone}` }, words(name));
}

export function gain(cents) {
  const value = BigInt(cents);
  return html('span', { class: value > 0n ? 'up' : value < 0n && 'down' }, change(value));
}

/** A bar that is `share` full, from 0 to 1. */
export function meter(share, label, tone = '') {
  const width = `${Math.max(0, Math.min(1, share || 0)) * 100}%`;
  return html('span', { class: `meter ${tone}` },
    svg('svg', { 'aria-hidden': 'true' }, svg('rect', { width, height: '100%' })),
    label);
}

/** Each tile is [label, figure, remark]. */
export const tiles = (...all) =>
  html('div', { class: 'tiles' },
    all.map(([label, figure, remark]) =>
      html('div', {}, html('small', {}, label), html('b', {}, figure), html('small', {}, remark))));

/** Each fact is [label, value], or false to leave it out. */
export const facts = (...all) =>
  html('dl', {},
    all.filter(Boolean).map(([label, value]) => [html('dt', {}, label), html('dd', {}, value)]));

/** Columns map a heading to a row's cell. A heading that starts with > is aligned to the right. */
export function table(rows, columns, ifEmpty) {
  if (rows.length === 0) return ifEmpty && note(ifEmpty);
  const cells = (tag, content) =>
    Object.entries(columns).map(([heading, cell]) =>
      html(tag, { class: heading.startsWith('>') && 'right' }, content(heading, cell)));
  return html('div', { class: 'scroll' },
    html('table', {},
      html('thead', {}, html('tr', {}, cells('th', (heading) => heading.replace('>', '')))),
      html('tbody', {},
        rows.map((row) => html('tr', { 'data-key': row.id ?? row.trade_id }, cells('td', (_, cell) => cell(row)))))));
}

/** Goes to the view with what was typed as its `search`. */
export function searchBox(label, view, party, value) {
  const box = html('input', { type: 'search', value, placeholder: label, 'aria-label': label, size: 30 });
  const onsubmit = (event) => {
    event.preventDefault();
    location.hash = address(view, party, { search: box.value.trim() });
  };
  return html('form', { onsubmit }, box);
}

/** A panel's content: one page of one of the API's lists, with buttons to move through it. */
export function paged(name, field, query, draw) {
  const starts = [''];
  return async (refresh) => {
    const { entries, next } = await list(name, field, query, PAGE, starts.at(-1));
    const page = starts.length;
    const turn = (label, move) =>
      button(label, () => {
        if (starts.length === page) move();
        refresh();
      });
    return [
      draw(entries),
      (next || page > 1) &&
        html('div', { class: 'pager' },
          `Page ${page}`,
          page > 1 && turn('Previous', () => starts.pop()),
          next && turn('Next', () => starts.push(next))),
    ];
  };
}
