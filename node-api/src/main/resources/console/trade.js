// A new forward: the quote, and then the open.

import { call, list } from './api.js';
import { show } from './dom.js';
import { doubtsOf, unsent } from './doubts.js';
import { clock, count, dollars, echoDollars, echoPrice, percent, price, readDollars, readLots, readNames, readPrice, readSpan, size, spanText, unitOf } from './format.js';
import { caller } from './caller.js';
import { dialog } from './forms.js';
import { runsOut } from './forward.js';
import { execute } from './orders.js';
import { facts, note, table, warning } from './widgets.js';

const SUGGESTED = 200;
const USUAL_ASK_MS = 600_000;

export const VIA = { name: 'via', label: 'Through these hubs', hint: 'the cheapest path', optional: true };

export function lifetimeField() {
  const most = Math.floor(clock.leaseBlocks / 2) * clock.blockMs;
  const hint = most > USUAL_ASK_MS ? `${spanText(USUAL_ASK_MS)}, and at most ${spanText(most)}` : `${spanText(most)}, the most on this fast clock`;
  return { name: 'lifetime', label: 'Ask expires in', hint, optional: true };
}

export const lifetimeIn = (read) => (read('lifetime') ? { ask_lifetime_ms: read('lifetime', readSpan) } : {});

export async function suggestions() {
  const [parties, fixings] = await Promise.all([
    list('ListParties', 'parties', {}, SUGGESTED),
    list('ListFixings', 'fixings', {}, SUGGESTED),
  ]);
  const distinct = (pick) => [...new Set(fixings.entries.map(pick))];
  return {
    desks: parties.entries.filter((each) => !each.offer).map((each) => each.name),
    indexes: distinct((each) => each.index),
    publishers: distinct((each) => each.publisher.name),
  };
}

export async function newTrade(party) {
  const known = await suggestions();
  const fields = [
    { name: 'side', label: 'Side', options: ['buy', 'sell'] },
    { name: 'peer', label: 'With', choices: known.desks.filter((name) => name !== party) },
    { name: 'index', label: 'Index', choices: known.indexes },
    { name: 'publisher', label: 'Publisher', choices: known.publishers },
    { name: 'month', label: 'Month', hint: 'YYYY-MM, YYYY-Q1 or Cal-YYYY' },
    { name: 'life', label: 'Matures in', hint: 'three days after the month', optional: true },
    { name: 'lots', label: 'Lots a month' },
    { name: 'unit', label: 'Unit (a lot is 1,000 tonnes)', options: ['day', 'tonne', 'container'] },
    { name: 'price', label: 'Price of one unit', echo: (text, read) => echoPrice(unitIn(read))(text), hint: '$' },
    { name: 'reference', label: 'Reference', hint: 'both ends see it', optional: true },
    { name: 'own', label: 'Your collateral', echo: echoDollars, hint: 'the most that you can lose' },
    { name: 'theirs', label: 'Their collateral', echo: echoDollars, hint: 'the same as yours', optional: true },
    VIA,
    lifetimeField(),
  ];
  let quoted = {};
  const quote = async (read, output) => {
    const trade = await readTrade(read);
    const answer = await call('GetQuote', { party, ...trade });
    quoted = { path: pathOf(read), accept_rate_ppm: answer.path.reduce((sum, hub) => sum + Number(hub.rate_ppm), 0) };
    show(output, drawQuote(party, trade, answer));
    return true;
  };
  const open = async (read, output) => {
    const trade = { ...(await readTrade(read).catch(unsent)), reference: read('reference') };
    const doubts = await doubtsOf(party, [{ open: trade }], output);
    return doubts === 'shown' || execute(party, `The trade with ${trade.peer}`, [{
      open: { ...trade, confirm: doubts === 'ticked', ...(quoted.path === pathOf(read) && { accept_rate_ppm: quoted.accept_rate_ppm }) },
      ...lifetimeIn(read),
    }]);
  };
  dialog(party, { title: 'New trade', fields, preview, steps: caller.role === 'READ_ONLY' ? { Quote: quote } : { Quote: quote, Open: open } });
}

/** A quote's price binds the open for as long as these fields stay as they were. */
const pathOf = (read) => JSON.stringify([read('peer'), read('via')]);

function preview(read) {
  const { lots, unit, price: at } = readForward(read);
  return facts([`You ${read('side')}`, `${size(lots, unit)} lots a month at ${price(at, unit)} a ${unitOf(unit)}`]);
}

async function readTrade(read) {
  const forward = readForward(read);
  const { height } = await call('GetCutOff', read('life') ? { in_ms: read('life', readSpan) } : { month: forward.month });
  return { peer: read('peer'), terms: { forward: { ...forward, cut_off: height } }, route: { via: read('via', readNames) } };
}

const unitIn = (read) => (read('unit') === 'day' && /\.50*$/.test(read('lots')) ? 'HALF_DAY' : read('unit').toUpperCase());

function readForward(read) {
  const buying = read('side') === 'buy';
  const unit = unitIn(read);
  const own = read('own', readDollars);
  const theirs = read('theirs') ? read('theirs', readDollars) : own;
  return {
    buyer: buying ? 'FIRST' : 'SECOND',
    index: read('index'),
    publisher: read('publisher'),
    month: read('month'),
    lots: read('lots', readLots(unit)),
    unit,
    price: read('price', readPrice(unit)),
    buyer_collateral: buying ? own : theirs,
    seller_collateral: buying ? theirs : own,
  };
}

function drawQuote(party, { peer, terms: { forward } }, quote) {
  const caps = [quote.buyer_runs_out_at, quote.seller_runs_out_at].map((at) => runsOut(at, forward.unit));
  const [own, theirs] = forward.buyer === 'FIRST' ? caps : caps.reverse();
  return [
    quote.warning && warning(quote.warning),
    facts(
      quote.curve && ['Curve', `${price(quote.curve, forward.unit)} a ${unitOf(forward.unit)}`],
      ['Index', quote.index ? `${price(quote.index, forward.unit)} a ${unitOf(forward.unit)}` : 'no value yet'],
      ['Path', [party, ...quote.path.map((each) => each.hub.name), peer].join(' → ')],
      ['Interest you pay', `${dollars(quote.interest_per_term)} a term of ${clock.length(quote.term_blocks)}`],
      ['For its whole life', `${dollars(quote.interest_for_life)} over ${count(quote.terms)} terms`],
      ['Interest reserve', `${dollars(quote.interest_reserve)}, locked to cover ${clock.length(Math.max(quote.mandate_blocks, quote.term_blocks))}`],
      ['A hand-off', `${dollars(quote.hand_off_fees)} in fees at most, and a bond of ${dollars(quote.hand_off_bond)}`],
      ['Collateral runs out', `yours ${own}, theirs ${theirs}`],
      ['Matures', clock.when(quote.maturity)],
      ['With late values', `${clock.when(quote.latest_maturity)} at the latest`]),
    table(quote.path, {
      Hub: (row) => row.hub.name,
      '>Rate': (row) => percent(row.rate_ppm),
      '>A term': (row) => dollars(row.interest_per_term),
      '>Whole life': (row) => dollars(row.interest_for_life),
    }, 'No hub lends for it.'),
    note("Nothing is locked yet. The trade opens at no more than these rates, and a later rise needs your consent."),
  ];
}
