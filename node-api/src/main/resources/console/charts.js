// Stacked bars, for block fullness and the deadline calendar.

import { html, svg } from './dom.js';
import { count } from './format.js';

const HEIGHT = 190;
const TOP = 20;
const BOTTOM = 22;
const LEFT = 44;
const LABELS = 6;

export const legend = (names) =>
  html('div', { class: 'legend' }, names.map((name, series) => html('span', { class: `s${series}` }, name)));

/**
 * Each bar is {label, title, parts, late}, with a part for each series.
 * The limit is drawn as a line if the bars come near enough for both to be read.
 */
export function bars({ name, width, all, limit, limitName }) {
  const sum = (parts) => parts.reduce((a, b) => a + b, 0);
  const tallest = Math.max(4, ...all.map(({ parts }) => sum(parts)));
  const showsLimit = limit <= 5 * tallest;
  const top = 2 * Math.ceil((showsLimit ? Math.max(limit, tallest) : tallest) / 2);
  const y = (value) => HEIGHT - BOTTOM - (value / top) * (HEIGHT - BOTTOM - TOP);
  const step = (width - LEFT) / all.length;
  const line = (value, kind) => svg('line', { class: kind, x1: LEFT, x2: width, y1: y(value), y2: y(value) });
  const labelEvery = Math.ceil(all.length / LABELS);
  return svg('svg', { class: 'chart', viewBox: `0 0 ${width} ${HEIGHT}`, role: 'img', 'aria-label': name },
    [0, top / 2, top].map((value) =>
      [line(value, 'grid'), svg('text', { class: 'finish', x: LEFT - 6, y: y(value) + 4 }, count(value))]),
    all.map(({ label, title, parts, late }, place) =>
      svg('g', {},
        svg('title', {}, title),
        parts.map((part, series) =>
          part > 0 && svg('rect', {
            class: late ? 'late' : `s${series}`,
            x: LEFT + (place + 0.12) * step,
            y: y(sum(parts.slice(0, series + 1))),
            width: 0.76 * step,
            height: y(0) - y(part),
          })),
        place % labelEvery === 0 &&
          svg('text', { class: 'start', x: LEFT + (place + 0.12) * step, y: HEIGHT - 6 }, label))),
    showsLimit && line(limit, 'limit'),
    svg('text', { class: 'finish', x: width, y: showsLimit ? y(limit) - 6 : 12 },
      `${limitName}: ${count(limit)}${showsLimit ? '' : ', far above this scale'}`));
}
