// Stacked bars, for block fullness and the deadline calendar, and lines, for curves and results.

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

/** Round values that take in the least and the most, about four steps apart. */
function ticks(least, most) {
  const rough = Math.max(most - least, Math.abs(most) / 25, 400) / 4;
  const power = 10 ** Math.floor(Math.log10(rough));
  const step = power * [1, 2, 5, 10].find((each) => each * power >= rough);
  const first = Math.floor(least / step);
  const steps = Math.max(1, Math.ceil(most / step) - first);
  return Array.from({ length: steps + 1 }, (_, place) => (first + place) * step);
}

/**
 * Each series has a number of cents for each label, or nothing. The first is drawn on top.
 * `columns` are one more series, drawn as bars from 0.
 */
export function lines({ name, width, labels, titles, series, columns = [], format }) {
  const known = [...series.flat(), ...columns, ...(columns.length > 0 ? [0] : [])].filter((value) => value != null);
  const scale = ticks(Math.min(...known), Math.max(...known));
  const left = 12 + 7 * Math.max(...scale.map((value) => format(value).length));
  const step = (width - left) / labels.length;
  const x = (place) => left + (place + 0.5) * step;
  const y = (value) => HEIGHT - BOTTOM - ((value - scale[0]) / (scale.at(-1) - scale[0])) * (HEIGHT - BOTTOM - TOP);
  const labelEvery = Math.ceil(labels.length / LABELS);
  return svg('svg', { class: 'chart', viewBox: `0 0 ${width} ${HEIGHT}`, role: 'img', 'aria-label': name },
    scale.map((value) => [
      svg('line', { class: 'grid', x1: left, x2: width, y1: y(value), y2: y(value) }),
      svg('text', { class: 'finish', x: left - 6, y: y(value) + 4 }, format(value))]),
    columns.map((value, place) => svg('rect', {
      class: `s${series.length}`, x: x(place) - 0.3 * step, width: 0.6 * step, y: Math.min(y(0), y(value)), height: Math.abs(y(0) - y(value)),
    })),
    series.map((values, number) => svg('polyline', {
      class: `s${number}`, points: values.flatMap((value, place) => (value == null ? [] : [`${x(place)},${y(value)}`])).join(' '),
    })).reverse(),
    series[0].map((value, place) => svg('circle', { class: 's0', cx: x(place), cy: y(value), r: 3 }, svg('title', {}, titles[place]))),
    labels.map((label, place) => place % labelEvery === 0 && svg('text', { class: 'start', x: x(place) - step / 2, y: HEIGHT - 6 }, label)));
}
