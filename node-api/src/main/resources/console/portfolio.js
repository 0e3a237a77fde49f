// A portfolio in words, as one of its ends sees it.

import { change, clock, dollars, percent, price, size, unitOf, words } from './format.js';

export const indexesOf = (terms) => terms.indexes.map((each) => each.name).join(', ');

const keyOf = (index) => index.replaceAll(/\s/g, '').toLowerCase();
export const unitIn = (contract, index) => contract.terms.portfolio.indexes.find((each) => keyOf(each.name) === keyOf(index)).unit;

const isMonth = (period) => /^\d{4}-\d\d$/.test(period);

/** A request may name a quarter or a year, and leave the number of months at 0. */
function span(first, months) {
  if (months <= 1) return first;
  if (!isMonth(first)) return `${months} months from ${first}`;
  const last = new Date(`${first}-01`);
  last.setUTCMonth(last.getUTCMonth() + months - 1);
  return `${first} to ${last.toISOString().slice(0, 7)}`;
}

export function describeOrder(contract, { trade, top_up: topUp, waive }) {
  if (topUp) return 'Pay out the value, and bring both stakes to their targets';
  if (!trade) return waive ? 'Waive the margin until the next curve' : 'Go on at the latest curve';
  const unit = unitIn(contract, trade.index);
  return `You ${trade.buyer === contract.end ? 'buy' : 'sell'} ${size(trade.lots, unit)} lots${trade.months > 1 || !isMonth(trade.month) ? ' a month' : ''}`
    + ` of ${trade.index} for ${span(trade.month, trade.months)} at ${price(trade.price, unit)} a ${unitOf(unit)}`
    + (trade.id && ` (${trade.id})`) + (waive ? ', and waive the margin until the next curve' : '');
}

/** By the book as it stands, if that has a figure, and otherwise by the terms. */
export function describeTimeOff(terms, margin) {
  const standing = margin?.call_move_ppm;
  const move = BigInt(standing ?? terms.call_move_ppm) / 1000n * 1000n;
  const cause = move === 0n ? 'any curve' : `a move of about ${percent(move)} ${standing ? 'from the present prices' : 'in all prices'}`;
  return `each end can safely be off for less than ${clock.length(terms.grace_blocks)} at a time. No top-up is signed meanwhile, so if it is off`
    + ` for longer, ${cause} may close the portfolio at the curve`;
}

export const portfolioFacts = (terms, margin) => [
  ['Publisher', terms.publisher],
  ...terms.indexes.map((each) => ['Index', `${each.name} by the ${words(each.unit)}, on a margin of ${percent(each.margin_ppm)}`]),
  ['Months', `${span(terms.first_month, terms.months)}; the first cut-off is ${clock.when(terms.first_cut_off)}`],
  ['Each stake follows', `${terms.cushion_ppm / 1e6} times the margin, and is at least ${dollars(terms.least_stake)}`],
  ['Time off', describeTimeOff(terms, margin)],
];

export function describeCall({ call, closed_out: closedOut }) {
  const why = [['you were', call.own_shortfall], ['they were', call.their_shortfall]]
    .filter(([, cents]) => cents !== '0').map(([who, cents]) => `${who} short by ${dollars(cents)}`).join(', and ')
    || 'its last step was at a curve 30 days ago';
  const next = closedOut ? 'It was closed out.'
    : call.closing ? 'It is too late to meet it, and the portfolio is closing.'
      : `Meet it ${clock.height < call.meet_by ? clock.relative(call.meet_by) : 'now'}, or the next curve after that closes the portfolio.`;
  return `Margin call: ${why}. ${next}`;
}

/** What the stakes take off this party's gain. It is negative if they limit its loss. */
export const cutOf = ({ margin, value, state, phase }) =>
  ((state.settled || phase === 'ENDED') && !margin.closed_out ? 0n : BigInt(margin.paid) + BigInt(margin.value) - BigInt(value));

/** What a margin step would pay this party now. */
export const duePayment = ({ value, own_stake: own, their_stake: theirs }) =>
  [BigInt(value), -BigInt(own), BigInt(theirs)].sort((one, other) => (one < other ? -1 : 1))[1];

/** The limit that a margin step needs, if the present one is too low for it. */
export function limitNeeded(margin) {
  const needed = BigInt(margin.next_stake) - BigInt(margin.paid) - duePayment(margin);
  return margin.limit !== '0' && margin.next_stake !== '0' && needed > BigInt(margin.limit) && needed > BigInt(margin.limit_used) && needed;
}

/** What this party can do about a margin step that has not been made. */
export function adviceOn(margin) {
  const needed = limitNeeded(margin);
  return needed ? `Your limit of ${dollars(margin.limit)} holds the top-up back. Press Change limit on the portfolio's page, and give at least ${dollars(needed)}.`
    : margin.blocked && `The top-up waits: ${margin.blocked}.`;
}

/** Its stakes follow its margin, so only the limit says what it can lose. */
export const stakesAfter = ({ gain, stakes }, own, theirs) => [
  gain !== '0' && ['It pays you', change(gain)],
  ['Stakes afterwards', `${dollars(stakes[own])} yours, ${dollars(stakes[theirs])} theirs`],
];
