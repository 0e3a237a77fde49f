// A hub's day: capital, deadlines, interest, its offer and limits, and its leases.

import { call, shared } from './api.js';
import { bars } from './charts.js';
import { html } from './dom.js';
import { capsText, clock, count, dollars, echoDollars, limit, percent, plural, readCapEdits, readCaps, readDollars, readLimit, readPercent, readRate, readSpan, spanText } from './format.js';
import { action, ask } from './forms.js';
import { foundLeases, leasesPanel } from './leases.js';
import { channelsPanel, feeWarning, usable } from './money.js';
import { panel } from './panels.js';
import { facts, gain, meter, note, table, tiles, warning } from './widgets.js';

const MOST_BARS = 60;
const LEAST_BARS = 8;
const LINES_SHOWN = 8;

export const hubView = (party, { search = '' }) => search ? foundLeases(party, search) : [
  panel({ width: 'bare', content: () => capital(party) }),
  panel({ title: 'Deadline calendar', width: 'half', content: () => calendar(party) }),
  panel({ title: 'Offer and limits', width: 'half', content: () => limits(party) }),
  panel({ title: 'Interest', width: 'half', content: () => interest(party) }),
  channelsPanel(party, 'half'),
  leasesPanel(party),
];

async function capital(party) {
  const summary = await shared('GetSummary', { party });
  return [
    summary.at_risk > 0 && warning(`${plural(summary.at_risk, 'lease')} failed to renew and will be handed off.`),
    feeWarning(summary),
    tiles(
      ['Free', usable(summary), `in ${plural(summary.channels, 'channel')}`],
      ['Lent', dollars(summary.lent), `in ${plural(summary.leases, 'lease')}`],
      ['Being installed', dollars(BigInt(summary.installing) + BigInt(summary.half_signed)), `in ${plural(summary.installing_leases, 'lease')}`],
      ['Being recovered', dollars(summary.recovering), `from ${plural(summary.recovering_leases, 'lease')}`],
      ['On the ledger', dollars(summary.ledger.free), `${dollars(summary.fee_reserve)} covers leaving every lease and channel`]),
  ];
}

async function calendar(party) {
  const { spans, height, span_blocks, hand_offs_per_block, clearable } = await call('GetCalendar', { party });
  if (spans.length === 0) return note('No lease has a deadline.');
  const first = Math.min(Number(spans[0].from), height - (height % span_blocks));
  const windows = (spans.at(-1).from - first) / span_blocks + 1;
  const barBlocks = span_blocks * Math.ceil(windows / MOST_BARS);
  const length = Math.max(LEAST_BARS, Math.ceil((windows * span_blocks) / barBlocks));
  const all = Array.from({ length }, (_, place) => {
    const from = first + place * barBlocks;
    const within = spans.filter((span) => span.from >= from && span.from < from + barBlocks);
    const due = within.reduce((total, span) => total + span.due, 0);
    return {
      label: from <= clock.height ? 'now' : clock.relative(from),
      title: `${count(due)} due from block ${count(from)}`,
      parts: [due],
      late: within.some((span) => BigInt(span.due_by_end) > BigInt(span.clearable_by_end)),
    };
  });
  const load = (span) => span.due_by_end / Math.max(1, span.clearable_by_end);
  const tightest = spans.reduce((worst, span) => (load(span) > load(worst) ? span : worst));
  return [
    bars({
      name: 'Leases by deadline',
      width: 620,
      all,
      limit: barBlocks * hand_offs_per_block,
      limitName: `What the ledger clears in ${clock.length(barBlocks)}`,
    }),
    (clearable ? note : warning)(
      clearable ? 'Every lease could be handed off in time. ' : 'Not every lease could be handed off in time. ',
      `At the tightest, ${count(tightest.due_by_end)} fall due in the time that the ledger could take ${count(tightest.clearable_by_end)}.`),
  ];
}

async function interest(party) {
  const report = await call('GetInterest', { party });
  const net = (line) => BigInt(line.earned) - BigInt(line.paid);
  const best = report.by_neighbour.toSorted((a, b) => Number(net(b) - net(a)));
  const columns = {
    '>Earned': (line) => dollars(line.earned),
    '>Paid': (line) => dollars(line.paid),
    '>Net': (line) => gain(net(line)),
  };
  return [
    !report.complete && note('Still counting.'),
    table(best.slice(0, LINES_SHOWN), { Neighbour: (line) => line.neighbour.name, ...columns }, 'None yet.'),
    table(report.by_day.slice(-LINES_SHOWN).reverse(),
      { 'Day (UTC)': (line) => line.began.slice(0, 10), ...columns }),
    Math.max(best.length, report.by_day.length) > LINES_SHOWN &&
      note('These are the top neighbours and the latest days. For all: keelrow hub interest.'),
  ];
}

const silence = (policy) => (policy.silent_hub_blocks ? spanText(policy.silent_hub_blocks * clock.blockMs) : '');

async function limits(party) {
  const { offer, withdrawn_offer: withdrawn, policy, lent } = await shared('GetSummary', { party });
  const caps = Object.entries(policy.caps.by_neighbour);
  const form = (label, build, kind) => action('ADMIN', label, () => ask(party, build), kind);
  return [
    policy.draining && warning('Draining: it takes no new lease, and asks every contract to find another path.'),
    facts(
      ['Rate', offer ? `${percent(offer.rate_ppm)} a year` : 'not listed as a hub'],
      offer && ['Sizes', `${dollars(offer.least)} to ${dollars(offer.most)}`],
      ['Budget', limit(policy.budget) ? meter(lent / policy.budget, dollars(policy.budget)) : 'no limit'],
      ['Cap for a neighbour', limit(policy.neighbour_cap) || 'no limit'],
      ...caps.map(([name, cap]) => [`Cap for ${name}`, dollars(cap)]),
      ['Renews leases', policy.renew ? 'yes' : 'no'],
      ['Leaves a silent hub', silence(policy) ? `after ${silence(policy)}` : 'never'],
      ['Rebalances', between(policy.rebalance_low, policy.rebalance_high)],
      ...Object.entries(policy.funding.by_neighbour).map(([name, { low, high }]) => [`Rebalances ${name}`, between(low, high)]),
      ['Matches a newcomer', policy.match_limit === '0' ? 'no'
        : `up to ${dollars(policy.match_limit)}, and all with ${percent(policy.match_share_ppm)} of its spare funds`],
      ['Reopens with a hub that is back', policy.reopen ? 'yes' : 'no']),
    html('div', { class: 'buttons' },
      form('Rate and sizes', offerForm(offer, offer ?? withdrawn)),
      form('Limits', limitsForm(policy, caps)),
      form('Funding', fundingForm(policy)),
      policy.draining
        ? form('Stop draining', lendAgainForm(offerForm(offer, offer ?? withdrawn)))
        : form('Drain', {
          title: 'Drain',
          verb: 'Drain',
          about: 'The hub withdraws its offer, takes no new lease, and asks every contract to find another path now.',
          command: () => [{ publish: { withdraw_offer: true } }, { set_policy: { draining: true } }],
        }, 'danger')),
  ];
}

const between = (low, high) => (high === '0' ? 'no' : `to between ${dollars(low)} and ${dollars(high)} free`);

const fundingForm = (policy) => ({
  title: 'Funding',
  verb: 'Save',
  about: 'To give a neighbour marks of its own, name it with both. Name it with neither to drop them.',
  fields: [
    { name: 'match', label: "Match a newcomer's deposit up to", echo: echoDollars, value: dollars(policy.match_limit) },
    { name: 'share', label: 'Share of spare funds for all matches', value: percent(policy.match_share_ppm) },
    { name: 'reopen', label: 'Reopen with a hub that is back', type: 'checkbox', value: policy.reopen },
    { name: 'neighbour', label: 'Neighbour', optional: true },
    { name: 'below', label: 'Deposit with it below', echo: echoDollars, optional: true },
    { name: 'above', label: 'Withdraw from it above', echo: echoDollars, optional: true },
  ],
  command: (read) => ({
    set_policy: {
      match_limit: read.changed('match', readDollars),
      match_share_ppm: read.changed('share', readPercent),
      reopen: read.changed('reopen'),
      ...marksEdit(read),
    },
  }),
});

function marksEdit(read) {
  const neighbour = read('neighbour');
  if (!read('below') && !read('above')) return neighbour ? { unfund: { parties: [neighbour] } } : {};
  if (!neighbour) throw new Error('Neighbour: name the one that these marks are for. The marks for all are under Limits.');
  return { fund: { by_neighbour: { [neighbour]: { low: read('below', readDollars), high: read('above', readDollars) } } } };
}

/** A withdrawn offer leaves its sizes to the next, but that needs a rate of its own. */
const offerForm = (offer, sizes) => ({
  title: 'Rate and sizes',
  verb: 'Publish',
  about: 'It is published on the ledger, and applies to new leases and to renewals.',
  fields: [
    { name: 'rate', label: 'Rate a year', hint: '8.25%', value: offer && percent(offer.rate_ppm) },
    { name: 'unusual', label: 'Allow a rate under 0.5% or over 25%', type: 'checkbox' },
    { name: 'least', label: 'Smallest lease', echo: echoDollars, value: dollars(sizes?.least ?? 0) },
    { name: 'most', label: 'Largest lease', echo: echoDollars, value: sizes && dollars(sizes.most) },
  ],
  command: (read) => ({
    publish: {
      offer: { rate_ppm: read.changed('rate', readRate(read('unusual'))), least: read.changed('least', readDollars), most: read.changed('most', readDollars) },
    },
  }),
});

const lendAgainForm = (offering) => ({
  ...offering,
  title: 'Stop draining',
  verb: 'Lend again',
  // The offer goes first, since it is the one that can be refused.
  command: (read) => [offering.command(read), { set_policy: { draining: false } }],
});

const limitsForm = (policy, caps) => ({
  title: 'Limits',
  verb: 'Save',
  fields: [
    { name: 'budget', label: 'Most to lend in all', echo: echoDollars, value: limit(policy.budget), hint: 'no limit', optional: true },
    { name: 'cap', label: 'Cap for a neighbour', echo: echoDollars, value: limit(policy.neighbour_cap), hint: 'no limit', optional: true },
    { name: 'low', label: 'Rebalance: deposit below', echo: echoDollars, value: dollars(policy.rebalance_low) },
    { name: 'high', label: 'Withdraw above (0 is off)', echo: echoDollars, value: dollars(policy.rebalance_high) },
    {
      name: 'caps',
      label: 'Caps by name',
      echo: (text) => capsText(readCaps(text)),
      value: capsText(caps),
      hint: 'london=5,000,000; athens=0',
      optional: true,
    },
    { name: 'silence', label: 'Close the channel with a hub silent for', value: silence(policy), hint: 'never', optional: true },
    { name: 'renew', label: 'Renew leases', type: 'checkbox', value: policy.renew },
  ],
  command: ({ changed }) => ({
    set_policy: {
      budget: changed('budget', readLimit),
      neighbour_cap: changed('cap', readLimit),
      rebalance_low: changed('low', readDollars),
      rebalance_high: changed('high', readDollars),
      ...changed('caps', readCapEdits(policy.caps.by_neighbour)),
      silent_hub_blocks: changed('silence', (text) => (text ? Math.ceil(readSpan(text) / clock.blockMs) : 0)),
      renew: changed('renew'),
    },
  }),
});
