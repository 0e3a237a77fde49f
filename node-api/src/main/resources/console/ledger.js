// What is public: the ledger's load, its open disputes and its hubs.

import { shared } from './api.js';
import { bars, legend } from './charts.js';
import { html } from './dom.js';
import { clock, count, dollars, percent, shortId, words } from './format.js';
import { panel } from './panels.js';
import { meter, note, paged, table, tiles } from './widgets.js';

/** In the order in which a block serves them. */
const LANES = {
  last_answers: 'Answers whose window is ending',
  answers: 'Other answers',
  hand_offs: 'Hand-offs',
  claims: 'Claims',
  rest: 'The rest',
};

export function ledgerView() {
  const drawing = (draw) => async () => draw(await shared('GetLedger'));
  return [
    panel({ width: 'bare', content: drawing(totals) }),
    panel({ title: 'Block fullness by lane', content: drawing(fullness) }),
    panel({ title: 'Open disputes', width: 'half', content: drawing(disputes) }),
    panel({
      title: 'Hubs',
      width: 'half',
      content: paged('ListParties', 'parties', { hubs_only: true }, (hubs) =>
        table(hubs, {
          Hub: (hub) => hub.name,
          '>Rate': (hub) => percent(hub.offer.rate_ppm),
          '>Smallest lease': (hub) => dollars(hub.offer.least),
          '>Largest': (hub) => dollars(hub.offer.most),
        }, 'No party offers to lend.')),
    }),
  ];
}

function totals({ height, params, recent, open_disputes }) {
  const used = recent.reduce((total, block) => total + block.transactions, 0);
  const room = Math.max(1, recent.length) * params.block_cap;
  return tiles(
    ['Height', count(height), `a block every ${params.block_ms / 1000} s`],
    ['Fullness', `${((100 * used) / room).toFixed(2)}%`, `over the last ${recent.length} blocks`],
    ['Open disputes', count(open_disputes), `a window lasts ${clock.length(params.window_blocks)}`],
    ['Longest term', clock.length(params.lease_blocks), `${count(params.lease_blocks)} blocks`],
    ['Fee', dollars(params.fee), `and a bond is ${dollars(params.bond)}`]);
}

function fullness({ recent, params }) {
  if (recent.length === 0) return note('No blocks yet.');
  const all = recent.map((block) => ({
    label: count(block.height),
    title: `Block ${count(block.height)}: ${block.transactions} of ${params.block_cap} transactions`,
    parts: Object.keys(LANES).map((lane) => block[lane]),
  }));
  return [
    bars({ name: 'Transactions by block', width: 1300, all, limit: params.block_cap, limitName: 'A full block' }),
    legend(Object.values(LANES)),
  ];
}

function disputes({ disputes: soonest, open_disputes, height }) {
  return [
    table(soonest, {
      Kind: (dispute) => words(dispute.kind),
      Of: (dispute) => html('code', {}, shortId(dispute.id)),
      'Sent by': (dispute) => dispute.sender.name,
      'Time left to answer': ({ opened, end }) =>
        meter((end - height) / (end - opened), `${clock.length(Math.max(0, end - height))}, to block ${count(end)}`, 'warn'),
    }, 'None.'),
    open_disputes > soonest.length && note(`These are the ${soonest.length} that end soonest.`),
  ];
}
