// A desk's day: approvals, positions and contracts.

import { call, list, shared } from './api.js';
import { blotterPanel } from './blotter.js';
import { capMeter, curvesPanel, positionsPanel, resultPanel, today } from './book.js';
import { asksTable } from './contract.js';
import { html } from './dom.js';
import { change, clock, count, dollars, echoDollars, percent, plural, price, readCount, readDollars, readListEdits, readPercent } from './format.js';
import { action, ask } from './forms.js';
import { capUsed, describe, hasOpened, isOver, isRunning, nameOf, peerOf, positionOf } from './forward.js';
import { newPortfolio } from './margin.js';
import { eventsPanel, feeWarning, usable } from './money.js';
import { complain } from './notices.js';
import { panel } from './panels.js';
import { adviceOn, cutOf, describeCall } from './portfolio.js';
import { proposalsWarning } from './proposals.js';
import { risesPanel } from './rates.js';
import { newTrade } from './trade.js';
import { badge, gain, link, note, paged, searchBox, table, tiles, warning } from './widgets.js';

const CALLS_SHOWN = 10;
const OPEN_PHASES = ['INVITED', 'OPENING', 'LIVE', 'SETTLED', 'DISPUTED', 'FROZEN'];

export const deskView = (party, place) => [
  panel({ width: 'bare', content: () => Promise.all([calls(party), proposalsWarning(party).catch((error) => warning(`The proposals cannot be read: ${error.message}`))]) }),
  panel({ width: 'bare', content: () => totals(party) }),
  approvals(party),
  positionsPanel(party, place, [
    action('ADMIN', 'Policy', () => policy(party).catch(complain)),
    action('ADMIN', 'New portfolio', () => newPortfolio(party).catch(complain)),
    action('READ_ONLY', 'New trade', () => newTrade(party).catch(complain), 'primary'),
  ]),
  resultPanel(party),
  curvesPanel(party),
  contracts(party, place),
  risesPanel(party),
  blotterPanel(party),
  eventsPanel(party),
];

async function calls(party) {
  const { entries } = await list('ListContracts', 'contracts', { party, has_margin_call: true }, CALLS_SHOWN + 1);
  return [
    entries.slice(0, CALLS_SHOWN).map((row) =>
      warning(link(nameOf(row), 'contract', party, { id: row.id }), `, with ${peerOf(row)}. ${describeCall(row.margin)} ${adviceOn(row.margin)}`)),
    entries.length > CALLS_SHOWN && warning('More portfolios have a margin call.'),
  ];
}

async function totals(party) {
  const [summary, { total, result_unknown: unknown }] = await Promise.all([shared('GetSummary', { party }), today(party)]);
  const [own, theirs] = [total.low_on_own_collateral, total.low_on_their_collateral];
  const low = own + theirs > 0 &&
    warning(`The published prices use over three quarters of your collateral in ${plural(own, 'forward')}, and of the other end's in ${count(theirs)}.`);
  const ifKnown = (cents) => (unknown ? 'not known' : gain(cents));
  return [feeWarning(summary), low, tiles(
    ['Free to trade', usable(summary), `your side of ${plural(summary.channels, 'channel')}; a hub's side may allow less`],
    ['Collateral', dollars(total.own_collateral), 'behind forwards; a portfolio has its own stakes'],
    ["Today's result", ifKnown(total.result), 'since midnight in UTC, before interest and fees'],
    ['Unrealised', gain(total.unrealised), 'at the published prices'],
    ['Realised', gain(total.realised), 'on unwound, netted or matured lots of open contracts'],
    ['Closed today', ifKnown(total.closed), `the whole gain of ${plural(total.contracts_closed, 'contract')}`])];
}

function approvals(party) {
  const draw = (waiting) =>
    asksTable(party, waiting.flatMap((contract) =>
      contract.asks.filter((each) => each.needs_decision).map((each) => ({ ...each, contract }))));
  return panel({
    title: 'Waiting for your approval',
    content: paged('ListContracts', 'contracts', { party, needs_decision: true }, draw),
  });
}

function contracts(party, { index = '', month = '', search = '', ended }) {
  const filtered = index || search || ended;
  const ifRunning = (cell) => (row) => row.terms.forward && isRunning(row) && cell(row);
  const query = { party, index, month, search, phases: search || ended ? [] : OPEN_PHASES };
  return panel({
    title: index ? `Contracts on ${index} ${month}` : 'Contracts',
    tools: [
      filtered ? link('Show all that are open', 'desk', party) : link('Include ended', 'desk', party, { ended: 1 }),
      searchBox('Reference, party, index or id', 'desk', party, search),
    ],
    content: paged('ListContracts', 'contracts', query, (rows) => [
      table(rows, {
        Reference: (row) => link(nameOf(row), 'contract', party, { id: row.id }),
        With: peerOf,
        Trade: describe,
        '>Valued at': ifRunning((row) =>
          [price(row.at_curve?.price ?? positionOf(row).mark, row.terms.forward.unit), html('small', {}, !row.at_curve ? 'the mark' : row.at_curve.date ? 'the curve' : 'the fixings')]),
        '>Value': (row) => hasOpened(row) && (!row.value ? 'not known' : [
          gain(row.at_curve?.value ?? row.value),
          row.margin && cutOf(row) !== 0n && html('small', {}, `${change(BigInt(row.value) + cutOf(row))} if the stakes did not cap it`),
        ]),
        'Cap used': ifRunning((row) => capMeter(capUsed(row))),
        Matures: (row) => !isOver(row) && (row.maturity ? clock.relative(row.maturity) : 'not known'),
        Phase: (row) => [badge(row.phase), !isOver(row) && row.margin?.call && html('small', {}, 'margin call'), row.phase === 'FAILED' && html('small', { class: 'wrap' }, row.reason)],
      }, 'No contracts.'),
      rows.length > 0 && note("A value is the whole gain since the open, and a portfolio's goes by the last curve that counts, as far as its stakes go. The result above is today's alone, at the newest curve, and has what closed today."),
    ]),
  });
}

async function policy(party) {
  const { policy: now, trust_used: used } = await call('GetSummary', { party });
  ask(party, {
    title: 'Trading policy',
    verb: 'Save',
    about: `${now.trust_anyone ? 'This party now trusts every account. ' : ''}A trusted party's opens, unwinds, top-ups and settlements`
      + ` are approved unseen, ${now.trust_any_price ? 'at any price' : 'within the band around the published price'},`
      + ` until the limit is reached. ${dollars(used)} of it is at stake or lost.`,
    fields: [
      { name: 'trusted', label: 'Trusted parties', value: now.trusted.parties.join(', '), optional: true },
      { name: 'limit', label: 'Limit on all that trust approves', echo: echoDollars, value: dollars(now.trust_limit) },
      { name: 'publishers', label: 'Publishers that trust may open on', value: now.trust_publishers.parties.join(', '), optional: true },
      { name: 'days', label: 'Most days to maturity', value: count(now.trust_days) },
      { name: 'band', label: 'Accept marks this near the market', value: percent(now.mark_band_ppm) },
      { name: 'rate', label: 'Highest rate to pay a hub', value: percent(now.max_rate_ppm) },
      { name: 'rise', label: "Let a contract's price rise by", value: percent(now.rate_rise_ppm) },
      { name: 'reroute', label: 'Find other hubs when a renewal fails', type: 'checkbox', value: now.reroute },
    ],
    command: ({ changed }) => ({
      set_policy: {
        ...changed('trusted', readListEdits(now.trusted.parties, 'trust', 'distrust')),
        trust_limit: changed('limit', readDollars),
        ...changed('publishers', readListEdits(now.trust_publishers.parties, 'add_publishers', 'remove_publishers')),
        trust_days: changed('days', readCount),
        mark_band_ppm: changed('band', readPercent),
        rate_rise_ppm: changed('rise', readPercent),
        max_rate_ppm: changed('rate', readPercent),
        reroute: changed('reroute'),
      },
    }),
  });
}
