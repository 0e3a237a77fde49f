// One contract: its terms, what can be done to it, and the path that carries it.

import { shared } from './api.js';
import { html } from './dom.js';
import { change, clock, count, dollars, echoDollars, echoPrice, percent, plural, price, readDollars, readLots, readNames, readPercent, readPrice, size, unitOf } from './format.js';
import { action, ask } from './forms.js';
import {
  describe, describeAsk, describeCollateral, describeNewCollateral, effectOf, firstsGainAt, hasOpened, isBuyer, isOver, isStrip,
  nameOf, peerOf, positionOf, runsOut, sides, unwindGainAt,
} from './forward.js';
import { historyPanel, timeOf } from './history.js';
import { canHandOff, findLease } from './leases.js';
import { limitField, marginFigures, portfolioForms, settlePortfolio } from './margin.js';
import { panel } from './panels.js';
import { pathPanel } from './path.js';
import { adviceOn, limitNeeded, portfolioFacts } from './portfolio.js';
import { acceptRate, describeRise } from './rates.js';
import { settlementPreview } from './settling.js';
import { VIA, lifetimeField, lifetimeIn } from './trade.js';
import { badge, facts, gain, link, note, table, tiles, warning } from './widgets.js';

export function contractView(party, { id }) {
  const load = () => shared('GetContract', { party, id });
  const drawing = (draw) => async () => draw(party, await load());
  return [
    panel({ width: 'bare', content: drawing(headline) }),
    pathPanel(party, async () => {
      const { state, leases } = await load();
      return leases.includes(state.lease) ? state.lease : leases[0];
    }),
    panel({ title: 'Terms', width: 'half', content: drawing(terms) }),
    panel({
      title: 'Asks',
      width: 'half',
      content: drawing((_, contract) => asksTable(party, contract.asks.map((each) => ({ ...each, contract })))),
    }),
    historyPanel(party, {
      title: 'Asks that did not happen',
      searches: async () => [{ subject_prefix: (await load()).id }],
      kinds: ['ASK_REJECTED', 'ASK_FAILED', 'CONTRACT_FAILED'],
      columns: { 'When (UTC)': timeOf, 'What happened': (event) => html('span', { class: 'wrap' }, event.text) },
      ifEmpty: 'There are none.',
    }),
  ];
}

async function headline(party, contract) {
  const lease = contract.phase === 'LIVE' ? await findLease(party, contract.state.lease) : null;
  const forward = contract.terms.forward;
  return [
    html('div', { class: 'heading' },
      html('h1', {}, `${nameOf(contract)}: ${describe(contract)}, with ${peerOf(contract)} `, badge(contract.phase)),
      actions(party, contract, lease)),
    contract.reason && !contract.margin?.closed_out && (contract.phase === 'ENDED' ? note : warning)(contract.reason),
    contract.asked_rate_ppm && warning([describeRise(contract), ' ', acceptRate(party, contract)]),
    contract.remarks.map((remark) => warning(remark)),
    contract.still_locked !== '0' && lease?.verdict === 'HANDED_OFF' &&
      note('Until then it is on the ledger with the rest of your stake, since the contract has been handed off.'),
    contract.dispute &&
      warning(`${contract.dispute.sender.name} has claimed it. The window ends ${clock.when(contract.dispute.end)}.`),
    contract.phase === 'FROZEN' &&
      note(`Your stake of ${dollars(contract.stakes[contract.end.toLowerCase()])} goes to a pot on the ledger. It is paid to your ledger account, with your gain or loss, at maturity or when both ends settle. Unless an end chose to settle alone, the contract normally thaws once both are back. `,
        link('See where it is now', 'money', party)),
    !hasOpened(contract) ? note(isOver(contract) ? 'It never opened.' : 'It has not opened yet.')
    : contract.margin ? marginFigures(contract)
        : forward ? figures(contract, forward) : tiles(['Value to you', contract.value ? gain(contract.value) : 'not known']),
  ];
}

const valuedBy = ({ state, phase, outcome, at_curve: atCurve }) =>
  atCurve ? (atCurve.date ? 'at the curve' : 'by the fixings')
  : state.settled ? 'as settled'
  : phase === 'ENDED' ? (!outcome ? 'as paid' : outcome.by_index ? 'as paid at maturity' : 'as settled')
  : state.forward.months.some((each) => each.outcome) ? 'at the marks, and ended months by the index'
  : phase === 'FROZEN' ? 'at the mark; it pays by the index' : 'at the mark';

function figures(contract, { unit }) {
  const now = positionOf(contract);
  const caps = sides(contract, contract.buyer_runs_out_at, contract.seller_runs_out_at);
  const value = ['Value to you', gain(contract.at_curve?.value ?? contract.value), valuedBy(contract)];
  if (isOver(contract)) {
    const { outcome } = contract;
    return tiles(...[
      outcome?.price && ['Settled at', price(outcome.price, unit), outcome.by_index ? `from ${plural(outcome.fixings.length, 'fixing')}` : 'by agreement'],
      value,
      contract.phase === 'ENDED' && ['Paid to you', dollars(contract.payout), 'your stake, with that gain or loss'],
    ].filter(Boolean));
  }
  return tiles(
    contract.at_curve ? ['Worth', price(contract.at_curve.price, unit), `a ${unitOf(unit)}, by the ${contract.at_curve.date ? `curve of ${contract.at_curve.date}` : 'fixings'}`]
    : ['Mark', price(now.mark, unit), `a ${unitOf(unit)}, in version ${count(contract.state.version)}`],
    value,
    ['Your collateral', dollars(now.own), `runs out ${runsOut(caps.own, unit)}`],
    ['Their collateral', dollars(now.theirs), `runs out ${runsOut(caps.theirs, unit)}`],
    ['Matures', clock.relative(contract.maturity), `block ${count(contract.maturity)}`]);
}

function terms(_, contract) {
  const { forward, portfolio, balance, raw } = contract.terms;
  return facts(
    ['Opened by', `${contract.first.name}, who pays the interest`],
    contract.accepted_rate_ppm && ["Hubs' price", `you accepted ${percent(contract.accepted_rate_ppm)} a year`],
    forward && ['At the open', `you ${isBuyer(contract) ? 'buy' : 'sell'} ${size(forward.lots, forward.unit)} lots${isStrip(contract) ? ' a month' : ''} at ${price(forward.price, forward.unit)} a ${unitOf(forward.unit)}`],
    forward && ['Collateral', describeCollateral(positionOf(contract))],
    forward && ['Settles on', `the average of ${forward.index}, as published by ${forward.publisher}`],
    forward && ['Pricing dates', isStrip(contract) ? 'the weekdays of each month, which settles on its own average' : describeDates(forward)],
    isStrip(contract) && ['Months', describeMonths(contract).map((each) => html('div', {}, each))],
    forward && forward.step !== '1' && ['Rounded to', `a multiple of ${price(forward.step, forward.unit)}`],
    ...(portfolio ? portfolioFacts(portfolio, contract.margin) : []),
    balance && ['Stakes', `${dollars(balance.stakes.first)} from ${contract.first.name}, ${dollars(balance.stakes.second)} from ${contract.second.name}`],
    raw && ['Parameters', html('code', {}, raw.params)],
    !isOver(contract) && ['Matures', contract.maturity ? clock.when(contract.maturity) : 'not known'],
    contract.outcome?.fixings.length > 0 &&
      ['Fixings', contract.outcome.fixings.map((each) => html('div', {}, `${each.date}: ${price(each.value, each.unit)}`))],
    forward && ['Rules', forward.long_stop === '0'
      ? `${forward.rules}: with no published value the last mark sets the payout`
      : `${forward.rules}: a value counts after ${clock.length(forward.correction_blocks)}, and the ${isStrip(contract) ? "first month's " : ''}long-stop for missing dates is ${clock.when(forward.long_stop)}`],
    contract.missing_dates.length > 0 && ['Missing dates', contract.missing_dates.join(', ')],
    !forward && contract.phase === 'ENDED' && ['Paid to you', dollars(contract.payout)],
    ['Id', html('code', {}, contract.id)]);
}

function describeMonths(contract) {
  const { cut_off, later_cut_offs, unit } = contract.terms.forward;
  if (!hasOpened(contract)) return [cut_off, ...later_cut_offs].map((at, n) => `Month ${n + 1} matures ${clock.when(at)}`);
  return positionOf(contract).months.map(({ month, position, maturity, outcome }) => [
    `${month}: ${position.lots === '0' ? 'closed' : `${size(position.lots, unit)} lots${contract.at_curve ? '' : `, marked at ${price(position.mark, unit)}`}`}`,
    position.realised !== '0' && `${change(BigInt(position.realised) * (isBuyer(contract) ? 1n : -1n))} realised`,
    outcome ? `the index gave ${price(outcome.price, unit)}, from ${plural(outcome.fixings.length, 'fixing')}` : `matures ${clock.when(maturity)}`,
  ].filter(Boolean).join('; '));
}

/** Every date is named unless they are the usual ones, since the choice can decide the payout. */
function describeDates({ month, dates }) {
  const weekdays = Array.from({ length: 31 }, (_, day) => new Date(Date.parse(`${month}-01`) + day * 86_400_000))
    .filter((date) => date.getUTCDay() % 6 !== 0)
    .map((date) => date.toISOString().slice(0, 10))
    .filter((date) => date.startsWith(month));
  return weekdays.join() === dates.join() ? `the ${dates.length} weekdays of ${month}` : `only ${dates.join(', ')}`;
}

/** Each row is an ask, with its contract. */
export function asksTable(party, asks) {
  const needsALimit = ({ contract }) => contract.margin?.limit === '0';
  const decide = (row, verb, approve) =>
    action(approve && row.contract.margin ? 'ADMIN' : 'TRADING', verb, () => ask(party, {
      title: `${verb} ${nameOf(row.contract)}`,
      verb,
      about: [
        `${peerOf(row.contract)} asks: ${describeAsk(row.contract, row)}.`,
        row.doubt && warning(`Take care: ${row.doubt}.`),
        row.contract.warning && warning(row.contract.warning),
        approve && row.operation?.portfolio?.top_up && limitNeeded(row.contract.margin) && warning(adviceOn(row.contract.margin)),
        facts(...effectOf(row.contract, row)),
        terms(party, row.contract),
      ],
      fields: approve ? (needsALimit(row) ? [limitField()] : []) : [{ name: 'reason', label: 'Reason', hint: 'for the other end to read', optional: true }],
      command: (read) => ({
        decide: {
          contract: row.contract.id,
          ask: row.id,
          approve,
          reason: approve ? '' : read('reason'),
          ...(approve && needsALimit(row) && { limit: read('limit', readDollars) }),
        },
      }),
    }), approve && 'primary');
  const withdraw = (row) =>
    !isOver(row.contract) && (row.by === row.contract.end || row.stage === 'GRANTED') &&
    action('TRADING', 'Withdraw', () => ask(party, {
      title: `Withdraw ${nameOf(row.contract)}`,
      verb: 'Withdraw',
      about: `Takes back your part in this: ${describeAsk(row.contract, row)}.`,
      command: () => ({ withdraw_ask: { contract: row.contract.id, ask: row.id } }),
    }));
  return html('div', { class: 'asks' }, table(asks, {
    Contract: ({ contract }) => link(nameOf(contract), 'contract', party, { id: contract.id }),
    From: (row) => (row.by === row.contract.end ? 'you' : peerOf(row.contract)),
    Ask: (row) => html('span', { class: 'wrap' }, describeAsk(row.contract, row), row.doubt && `; ${row.doubt}`),
    Expires: (row) => row.stage !== 'REJECTED' && clock.relative(row.expiry),
    '>': (row) => (row.needs_decision ? [decide(row, 'Reject', false), decide(row, 'Approve', true)] : [badge(row.stage), withdraw(row)]),
  }, 'Nothing waits.'));
}

function actions(party, contract, lease) {
  const live = contract.phase === 'LIVE';
  const offered = [
    ...(live && contract.terms.forward ? updates(contract) : []),
    ...(live && contract.margin ? portfolioForms(contract) : []),
    ...(live || contract.phase === 'FROZEN' ? [contract.margin ? settlePortfolio(party, contract) : settle(contract)] : []),
    ...(live ? [reroute(contract), ...(canHandOff(lease) ? [handOff(contract)] : []), settleAlone(contract)] : []),
  ];
  return offered.map((form) =>
    action(form.role ?? 'TRADING', form.verb, () => ask(party, { title: `${form.verb} ${nameOf(contract)}`, ...form })));
}

/** It starts empty: the other end can move the last mark, so that is no price to suggest. */
const priceField = ({ terms: { forward: { unit } } }) => ({ name: 'price', label: `Price a ${unitOf(unit)}`, echo: echoPrice(unit) });

/** Ties an ask to the contract as this form shows it. */
const asSeen = (read, contract) => ({ seen_version: contract.state.version, ...lifetimeIn(read) });

const priceIn = (read, contract) => read('price', readPrice(contract.terms.forward.unit));

function updates(contract) {
  const now = positionOf(contract);
  const update = (operation) => ({ update: { contract: contract.id, operation } });
  const choices = now.months.filter((each) => each.position.lots !== '0').map((each) => each.month);
  const month = isStrip(contract) ? [{ name: 'month', label: 'Month', choices, hint: 'each month that has lots', optional: true }] : [];
  const monthIn = (read) => (isStrip(contract) ? read('month') : '');
  return [
    {
      verb: 'Mark',
      about: "It moves no cash. A mark within the other end's band needs no approval.",
      fields: [priceField(contract), ...month],
      command: (read) => update({ mark: priceIn(read, contract), month: monthIn(read) }),
    },
    {
      verb: 'Unwind',
      about: `Settles some of the ${size(now.lots, contract.terms.forward.unit)} lots. Their collateral comes free once the contract has moved to a smaller lease.`,
      fields: [{ name: 'lots', label: isStrip(contract) ? 'Lots a month' : 'Lots' }, priceField(contract), ...month, lifetimeField()],
      preview(read) {
        const { unit } = contract.terms.forward;
        const chosen = monthIn(read) ? [monthIn(read)] : choices;
        const held = isStrip(contract) ? now.months.filter((each) => chosen.includes(each.month)).map((each) => each.position) : [now];
        const asked = read('lots', readLots(unit));
        const short = held.find((each) => BigInt(each.lots) < asked);
        if (short) return warning(`That is more lots than the ${size(short.lots, unit)} left.`);
        const lots = asked * BigInt(held.length);
        const at = priceIn(read, contract);
        return settlementPreview(contract, { lots, at, gain: unwindGainAt(contract, lots, at) });
      },
      command: (read) => ({
        ...update({ unwind: { lots: read('lots', readLots(contract.terms.forward.unit)), price: priceIn(read, contract) }, month: monthIn(read) }),
        ...asSeen(read, contract),
      }),
    },
    collateralForm(contract, 'Top up', 'Add to', 1n),
    collateralForm(contract, 'Cut collateral', 'Take from', -1n),
  ];
}

/** Each form moves the collateral in one direction, so that no amount can do the opposite of its button. */
function collateralForm(contract, verb, label, sign) {
  const now = positionOf(contract);
  function next(read) {
    const [own, theirs] = ['own', 'theirs'].map((side) => read(side, (text) => {
      const after = BigInt(now[side]) + sign * readDollars(text || '0');
      if (after < 0n) throw new Error(`is more than the ${dollars(now[side])} that is there`);
      return after;
    }));
    if (own === BigInt(now.own) && theirs === BigInt(now.theirs)) throw new Error('Give an amount for at least one side.');
    return { own, theirs };
  }
  const preview = (read) => describeNewCollateral(contract, next(read));
  return {
    verb,
    about: `The collateral is now ${describeCollateral(now)}.`,
    fields: [
      { name: 'own', label: `${label} yours`, echo: echoDollars, hint: '$', optional: true },
      { name: 'theirs', label: `${label} theirs`, echo: echoDollars, hint: '$', optional: true },
      lifetimeField(),
    ],
    preview,
    summary: (read) => `${nameOf(contract)} · ${preview(read)}`,
    command(read) {
      const { own, theirs } = next(read);
      const [buyer, seller] = isBuyer(contract) ? [own, theirs] : [theirs, own];
      return { update: { contract: contract.id, operation: { collateral: { buyer, seller } } }, ...asSeen(read, contract) };
    },
  };
}

function settle(contract) {
  const forward = contract.terms.forward;
  return {
    verb: 'Settle',
    about: 'Ends the contract by agreement, and frees all its collateral.',
    fields: forward ? [priceField(contract), lifetimeField()] : [lifetimeField()],
    preview: forward && ((read) => {
      const at = priceIn(read, contract);
      const [whole, earlier] = [at, forward.price].map((each) => firstsGainAt(contract, each) * (contract.end === 'FIRST' ? 1n : -1n));
      const now = positionOf(contract);
      const lots = now.months.filter((each) => each.outcome).reduce((open, each) => open - BigInt(each.position.lots), BigInt(now.lots));
      return settlementPreview(contract, { lots, at, gain: whole - earlier, earlier });
    }),
    command: (read) => ({
      settle: { contract: contract.id, gain: forward && firstsGainAt(contract, priceIn(read, contract)) },
      ...asSeen(read, contract),
    }),
  };
}

function reroute({ id, stay, accepted_rate_ppm: accepted }) {
  const most = accepted ? [{ name: 'rate', label: 'Most to pay the hubs a year', value: percent(accepted) }] : [];
  return {
    verb: 'Re-route',
    about: 'Moves the collateral to other hubs. The contract goes on.',
    fields: [VIA, ...most],
    command(read) {
      const rate = accepted ? read.changed('rate', readPercent) : undefined;
      return { reroute: { contract: id, route: { via: read('via', readNames), stay }, accept_rate_ppm: rate } };
    },
  };
}

const handOff = ({ id }) => ({
  verb: 'Hand off',
  about: 'Moves the collateral to the ledger, for a fee. The contract goes on, and the interest stops.',
  command: () => ({ hand_off: { id } }),
});

const settleAlone = ({ id, margin }) => ({
  verb: 'Settle alone',
  about: `For when the other end is silent. It freezes the contract for good, and pays ${margin ? 'at the curve when it is closed out' : 'at maturity by the index'}.`,
  command: () => ({ freeze: { contract: id } }),
});
