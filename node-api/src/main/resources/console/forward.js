// What a contract's fields mean for the party that looks at it.

import { change, dollars, price, shortId, size, unitOf } from './format.js';
import { describeOrder, indexesOf, stakesAfter } from './portfolio.js';

export const nameOf = (contract) => contract.reference || shortId(contract.id);
export const peerOf = (contract) => (contract.end === 'FIRST' ? contract.second : contract.first).name;
export const isBuyer = (contract) => contract.terms.forward.buyer === contract.end;

export const isStrip = (contract) => contract.terms.forward?.later_cut_offs.length > 0;

export const hasOpened = (contract) => Boolean(contract.state.lease);
export const isOver = ({ phase, state }) => state.settled || ['ENDED', 'FAILED'].includes(phase);

/** Whether its mark and collateral still mean something. */
export const isRunning = (contract) => hasOpened(contract) && !isOver(contract);

/** What is left of a forward. Before version 1, that is what it would open with. */
export function positionOf(contract) {
  const terms = contract.terms.forward;
  const now = contract.state.forward ??
    { ...terms, lots: String(terms.lots * (1 + terms.later_cut_offs.length)), mark: terms.price, realised: 0, months: [] };
  return { ...now, ...sides(contract, now.buyer_collateral, now.seller_collateral) };
}

export const sides = (contract, buyer, seller) =>
  isBuyer(contract) ? { own: buyer, theirs: seller } : { own: seller, theirs: buyer };

function buyersOpenGain(contract, at, now = positionOf(contract)) {
  const moved = (BigInt(at) - BigInt(contract.terms.forward.price)) * BigInt(now.lots);
  const [least, most] = [-BigInt(now.buyer_collateral), BigInt(now.seller_collateral)];
  return moved < least ? least : moved > most ? most : moved;
}

/** What the first end gains by settling at a price. A strip's matured month keeps its own. */
export function firstsGainAt(contract, at) {
  const now = positionOf(contract);
  const buyers = (now.months.length > 0 ? now.months : [{ position: now }])
    .reduce((sum, { position, outcome }) => sum + buyersOpenGain(contract, outcome?.price ?? at, position), BigInt(now.realised));
  return contract.terms.forward.buyer === 'FIRST' ? buyers : -buyers;
}

/** What this party gains on some of its lots, each of which has the same share of the collateral. */
export function unwindGainAt(contract, lots, at) {
  const now = positionOf(contract);
  const share = (collateral) => (BigInt(collateral) * lots) / BigInt(now.lots);
  const buyers = buyersOpenGain(contract, at, { lots, buyer_collateral: share(now.buyer_collateral), seller_collateral: share(now.seller_collateral) });
  return isBuyer(contract) ? buyers : -buyers;
}

/** How much of the losing side's collateral the curve, or else the mark, has used, from 0 to 1. */
export function capUsed(contract) {
  if (contract.at_curve) return contract.at_curve.cap_used_ppm / 1e6;
  const now = positionOf(contract);
  const open = Number(buyersOpenGain(contract, now.mark));
  return open === 0 ? 0 : open < 0 ? -open / now.buyer_collateral : open / now.seller_collateral;
}

export function describe(contract) {
  const terms = contract.terms.forward;
  if (contract.terms.portfolio) return `portfolio of ${indexesOf(contract.terms.portfolio)}`;
  if (!terms) return contract.terms.balance ? 'running balance' : contract.terms.raw.rules;
  const side = isBuyer(contract) ? 'buy' : 'sell';
  const held = isOver(contract) ? String(terms.lots * (1 + terms.later_cut_offs.length)) : positionOf(contract).lots;
  const lots = size(held, terms.unit) + (isStrip(contract) ? ' in all of' : '');
  return `${side} ${lots} ${terms.index} ${terms.month} at ${price(terms.price, terms.unit)}`;
}

export function describeCollateral({ own, theirs }) {
  return `${dollars(own)} yours, ${dollars(theirs)} theirs`;
}

export function describeNewCollateral(contract, next) {
  const now = positionOf(contract);
  const moved = (side) => (BigInt(next[side]) === BigInt(now[side]) ? 'unchanged' : change(BigInt(next[side]) - BigInt(now[side])));
  return `Set the collateral to ${dollars(next.own)} yours (${moved('own')}), ${dollars(next.theirs)} theirs (${moved('theirs')})`;
}

/** All that a person must know in order to approve an ask. */
export function describeAsk(contract, ask) {
  if (contract.state.lease) return describeStep(contract, ask);
  const terms = contract.terms.forward;
  const open = terms
    ? `Open: you ${describe(contract)} a ${unitOf(terms.unit)}; collateral ${describeCollateral(positionOf(contract))}`
    : `Open: ${describe(contract)}`;
  return ask.operation ? `${open}. Then at once: ${describeStep(contract, ask)}` : open;
}

function describeStep(contract, ask) {
  const terms = contract.terms.forward;
  const operation = ask.operation ?? {};
  if (ask.kind === 'SETTLE') {
    // Only an ask that the node has made, and so given an id, has had its price worked out.
    const at = ask.price ? `, which is a price of ${price(ask.price, terms.unit)}`
      : ask.id && contract.market ? ", which takes all of one side's collateral or fits no single price"
        : contract.margin ? ', beyond what has been paid' : '';
    return `Settle, with ${change(BigInt(ask.gain) * (contract.end === 'FIRST' ? 1n : -1n))} for you${at}`;
  }
  const months = isStrip(contract) ? ` in ${operation.month || 'each month that has lots'}` : '';
  if (operation.mark) return `Mark at ${price(operation.mark, terms.unit)}${months}`;
  if (operation.pay) return `Pay ${dollars(operation.pay)}`;
  if (operation.unwind) {
    const lots = size(operation.unwind.lots, terms.unit);
    return `Unwind ${lots} ${lots === '1' ? 'lot' : 'lots'} at ${price(operation.unwind.price, terms.unit)}${months}`;
  }
  if (operation.collateral) {
    const { buyer, seller } = operation.collateral;
    return describeNewCollateral(contract, sides(contract, buyer, seller));
  }
  if (operation.portfolio) return describeOrder(contract, operation.portfolio);
  if (operation.raw) return `Apply the operation ${operation.raw}`;
  return ask.via.length ? `Move to the hubs ${ask.via.map((hub) => hub.name).join(', ')}` : 'Move to other hubs';
}

function mostLost({ stakes, collateral }, end, earlier) {
  const gained = BigInt(collateral[end]) - BigInt(stakes[end]);
  return gained > 0n
    ? `up to ${dollars(collateral[end])}, which includes ${dollars(gained)} that you ${earlier} on unwound lots`
    : `up to ${dollars(stakes[end])}`;
}

/** What an ask does to this party's money, as names and values. */
export function effectOf(contract, { kind, operation, effect }) {
  if (!effect) return [];
  const [own, theirs] = contract.end === 'FIRST' ? ['first', 'second'] : ['second', 'first'];
  const against = contract.terms.forward
    ? "at the published prices, or with none at the forward's own" : contract.margin ? 'at the curve' : 'against the contract as it stands';
  const atRisk = contract.margin ? stakesAfter(effect, own, theirs)
    : [['You could then lose', mostLost(effect, own, 'gained')], ['You could then win', mostLost(effect, theirs, 'lost')]];
  return [
    operation?.unwind && ['Your gain on those lots', change(effect.gain)],
    ...(kind === 'SETTLE' ? [] : atRisk),
    ['Worth to you', `${change(effect.against_published)} ${against}`],
    BigInt(effect.interest) > 0n && ['More interest for you', `up to ${dollars(effect.interest)} to the hubs, until maturity`],
  ];
}

export const runsOut = (at, unit) => (BigInt(at) < 0n ? 'never' : `at ${price(at, unit)}`);
