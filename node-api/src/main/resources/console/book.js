// A desk's forwards at the published prices: its positions, its result over time, and the curves.

import { call, shared } from './api.js';
import { legend, lines } from './charts.js';
import { html } from './dom.js';
import { change, count, dollars, plural, price, unitOf } from './format.js';
import { complain } from './notices.js';
import { panel } from './panels.js';
import { address, button, gain, link, meter, note, table, warning } from './widgets.js';

const NEAR_CAP = 0.75;
const DAYS_DRAWN = 30;
const OTHER_CURVES_DRAWN = 4;
const TYPING_MS = 1200;
const CHART_WIDTH = 560;
const GROUPINGS = {
  'index,month': 'By index and month',
  index: 'By index',
  month: 'By month',
  counterparty: 'By counterparty',
  book: 'By book',
  'book,index,month': 'By book, index and month',
};

export const capMeter = (share) =>
  meter(share, `${Math.floor(share * 100)}%`, share >= 1 ? 'bad' : share > NEAR_CAP ? 'warn' : '');

const daysBefore = (date, days) => new Date(Date.parse(date) - days * 86_400_000).toISOString().slice(0, 10);

/** Today's book by index and month, which several panels want. */
export const today = (party) => shared('GetBook', { party, by: ['INDEX', 'MONTH'], to: '' });

export function positionsPanel(party, { by: wanted, day = '' }, tools) {
  const by = Object.hasOwn(GROUPINGS, wanted) ? wanted : 'index,month';
  const query = { party, by: by.toUpperCase().split(','), to: day };
  const go = (changed) => (location.hash = address('desk', party, { by, day, ...changed }));
  // A day is typed one digit at a time, and each makes a date.
  let typing;
  const onDay = ({ target }) => {
    clearTimeout(typing);
    typing = setTimeout(() => target.isConnected && !target.value.startsWith('0') && go({ day: target.value }), TYPING_MS);
  };
  return panel({
    title: 'Positions',
    tools: [
      html('select', { 'aria-label': 'Rows', onchange: ({ target }) => go({ by: target.value }) },
        Object.entries(GROUPINGS).map(([value, name]) => html('option', { value, selected: value === by }, name))),
      html('input', { type: 'date', 'aria-label': 'As of', value: day, onchange: onDay }),
      button('CSV', () => download(query).catch(complain)),
      tools,
    ],
    content: () => positions(query),
  });
}

async function download(query) {
  const { csv, to } = await call('GetBook', { ...query, as_csv: true });
  const href = URL.createObjectURL(new Blob([csv], { type: 'text/csv' }));
  html('a', { href, download: `positions-${query.party}-${to}.csv` }).click();
  URL.revokeObjectURL(href);
}

const hasNoCurve = (row) => ['NONE', 'FIXINGS'].includes(row.basis);
const basisOf = (row) => ({ CURVE: `curve of ${row.curve_date}`, FIXINGS: 'by the fixings', NONE: 'no price yet' })[row.basis];
const lotsAt = (row, lots, average) =>
  row.publisher && [lots.toLocaleString('en-US'), average && html('small', {}, `at ${price(average, row.unit)}`)];
const plain = (name) => name.toLowerCase().replace(/\s/g, '');

/** Without a curve, the signed marks are all that a desk has for a later month. */
function marksOf(row, marked) {
  const own = hasNoCurve(row) && marked.find((each) =>
    each.month === row.month && each.publisher.name === row.publisher.name &&
    unitOf(each.unit) === unitOf(row.unit) && plain(each.index) === plain(row.index));
  return own && html('small', {}, `${change(own.unrealised)} at the marks`);
}

/** None for a party with a portfolio, which has no marks. */
const markedPositions = (party) => shared('GetPositions', { party }).then((all) => all.positions, (error) => {
  if (error.code !== 'WRONG_STATE') throw error;
  return [];
});

async function positions(query) {
  const { party, by, to } = query;
  const book = await shared('GetBook', query);
  const marked = !to && book.rows.some(hasNoCurve) ? await markedPositions(party) : [];
  const [byIndex, byMonth] = [by.includes('INDEX'), by.includes('MONTH')];
  const total = { ...book.total, isTotal: true };
  const names = {
    INDEX: ['Index', ({ index, month, unit, publisher }) => [
      link(index, 'desk', party, { index, month }),
      html('small', {}, `${month && `${month}, `}by the ${unitOf(unit)}`),
      book.rows.some((other) => other.index === index && other.publisher?.name !== publisher?.name) && html('small', {}, `from ${publisher?.name}`),
    ]],
    MONTH: !byIndex && ['Month', (row) => row.month],
    COUNTERPARTY: ['With', (row) => row.counterparty.name],
    BOOK: ['Book', (row) => row.book || 'none'],
  };
  const keys = by.map((each) => names[each]).filter(Boolean).map(([heading, cell], place) =>
    [heading, (row) => (row.isTotal ? place === 0 && html('b', {}, 'In all') : cell(row))]);
  return [
    table(book.rows.length > 1 ? [...book.rows, total] : book.rows, {
      ...Object.fromEntries(keys),
      ...(byIndex && {
        '>Bought': (row) => lotsAt(row, row.lots_bought, row.average_bought),
        '>Sold': (row) => lotsAt(row, row.lots_sold, row.average_sold),
        '>Net': (row) => lotsAt(row, row.lots_bought - row.lots_sold),
      }),
      ...(byIndex && byMonth && { '>Worth': (row) => [row.price && price(row.price, row.unit), html('small', {}, basisOf(row))] }),
      '>Unrealised': (row) => [gain(row.unrealised), marksOf(row, marked)],
      '>Realised, with closed': (row) => [gain(BigInt(row.realised) + BigInt(row.closed)),
        row.contracts_closed > 0 && html('small', {}, `with ${count(row.contracts_closed)} closed ${to ? 'that day' : 'today'}`)],
      [to ? `>Result of ${book.to}` : ">Today's result"]: (row) => (book.result_unknown ? 'not known' : gain(row.result)),
      '>Collateral': (row) => dollars(row.own_collateral),
      'Nearest its cap': (row) => row.nearest_cap && link(capMeter(row.nearest_cap_ppm / 1e6), 'contract', party, { id: row.nearest_cap }),
    }, 'No open forwards.'),
    book.doubts.map((doubt) => warning(doubt)),
  ];
}

export const resultPanel = (party) => panel({
  title: 'Result over time',
  width: 'half',
  content: async () => {
    const { to } = await today(party);
    const { days, total, doubts } = await call('GetBook', { party, from: daysBefore(to, DAYS_DRAWN - 1), by: ['MONTH'], with_days: true });
    if (days.length === 0) return note('Not known, since some of the events cannot be read.');
    return [
      lines({
        name: `The result of the last ${DAYS_DRAWN} days`,
        width: CHART_WIDTH,
        labels: days.map(({ date }) => date.slice(5)),
        titles: days.map((day) => `${day.date}: ${change(day.result)}, and ${change(day.so_far)} so far`),
        series: [days.map((day) => Number(day.so_far))],
        columns: days.map((day) => Number(day.result)),
        format: (cents) => change(Math.round(cents)).replace(/\.00$/, ''),
      }),
      legend(['Since the first day', 'Each day']),
      doubts.map((doubt) => warning(doubt)),
      note(gain(total.result), ` in ${DAYS_DRAWN} days, before interest and fees.`),
    ];
  },
});

/** Those of all the indexes that the desk holds or, if they have none, the first few. */
async function curvesFor(party) {
  const held = (await today(party)).rows.filter((row) => row.basis === 'CURVE')
    .map(({ index, publisher }) => [`${publisher.name} ${plain(index)}`, { index, publisher: publisher.name }]);
  const queries = held.length > 0 ? [...new Map(held).values()] : [{}];
  const curves = (await Promise.all(queries.map((query) => call('GetCurves', query)))).flatMap((list) => list.curves);
  const leftOut = held.length > 0 ? [] : curves.splice(OTHER_CURVES_DRAWN);
  return { curves, leftOut };
}

async function drawCurve({ index, publisher, unit, date, counts, prices }) {
  const { curves } = await call('GetCurves', { index, publisher: publisher.name, date: daysBefore(date, 1) });
  const last = curves.find((each) => each.unit === unit);
  const before = new Map(last?.prices.map((each) => [each.month, Number(each.price)]));
  return [
    html('h3', {}, `${index}, by the ${unitOf(unit)}, from ${publisher.name}`),
    lines({
      name: `The curve of ${index}`,
      width: CHART_WIDTH,
      labels: prices.map(({ month }) => month),
      titles: prices.map((each) => `${each.month}: ${price(each.price, unit)}`),
      series: [prices.map((each) => Number(each.price)), prices.map(({ month }) => before.get(month))],
      format: (cents) => price(Math.round(cents), unit).replace(/\.00$/, ''),
    }),
    legend([date + (counts ? '' : ', which may still be corrected'), last?.date].filter(Boolean)),
  ];
}

export const curvesPanel = (party) => panel({
  title: 'Forward curves',
  width: 'half',
  content: async () => {
    const { curves, leftOut } = await curvesFor(party);
    return curves.length === 0 ? note('No publisher has posted a curve.') : [
      await Promise.all(curves.map(drawCurve)),
      leftOut.length > 0 && note(`This leaves out ${plural(leftOut.length, 'curve')}. Each is drawn once you hold its index.`),
    ];
  },
});
