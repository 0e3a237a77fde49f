// Where a party's money is: its locks, channels, statement and latest events.

import { call, shared, statement } from './api.js';
import { html } from './dom.js';
import { change, clock, dollars, echoDollars, plural, readDollars, shortId, words } from './format.js';
import { action, ask } from './forms.js';
import { timeOf } from './history.js';
import { complain } from './notices.js';
import { panel } from './panels.js';
import { paymentNote, paymentsPanels } from './payments.js';
import { proposalsWarning } from './proposals.js';
import { badge, button, gain, link, paged, table, tiles, warning } from './widgets.js';

const EVENTS_SHOWN = 10;
const wrap = (text) => html('span', { class: 'wrap' }, text);

export const moneyView = (party) => [
  panel({ width: 'bare', content: () => proposalsWarning(party) }),
  panel({ width: 'bare', content: () => totals(party) }),
  panel({
    title: 'Where is my money?',
    tools: button('Download the statement', () => download(party).catch(complain), 'primary'),
    content: paged('ListMoney', 'locks', { party }, (locks) =>
      table(locks, {
        In: (lock) => [holder(party, lock), lock.reference && html('small', {}, 'of ', link(lock.reference, 'contract', party, { id: lock.contract }))],
        '>Amount': (lock) => dollars(lock.amount),
        Why: (lock) => wrap(lock.why),
        'Waiting for': (lock) => wrap(lock.waiting_for),
        'Free at the latest': (lock) => lock.back_by === '0'
          ? (lock.kind === 'WITHDRAWN' ? 'back already' : 'not known')
          : [clock.relative(lock.back_by), html('small', {}, lock.back_at.replace('T', ' ').replace('Z', ' UTC'))],
      }, 'Nothing is locked.')),
  }),
  ...paymentsPanels(party),
  channelsPanel(party, 'full'),
  eventsPanel(party),
];

export const usable = (summary) => dollars(BigInt(summary.free) - BigInt(summary.closing) - BigInt(summary.half_signed));

export const feeWarning = (summary) =>
  summary.low_on_fees &&
  warning(`The ledger account is low. It must keep ${dollars(summary.fee_reserve)} for hand-offs, and new leases are refused when nothing more is left.`);

function holder(party, { kind, id }) {
  const name = `${words(kind)} ${shortId(id)}`;
  return ['LEASE', 'POT', 'WITHDRAWN'].includes(kind) ? link(name, 'lease', party, { id }) : name;
}

async function totals(party) {
  const summary = await shared('GetSummary', { party });
  const { ledger } = summary;
  return [feeWarning(summary), tiles(
    ['Free in channels', usable(summary), `in ${plural(summary.channels, 'channel')}`],
    ['Free on the ledger', dollars(ledger.free), `${dollars(ledger.fees_paid)} paid in fees`],
    ['In leases', dollars(BigInt(summary.lent) + BigInt(summary.installing) + BigInt(summary.half_signed)), `and ${dollars(summary.reserved)} for interest`],
    ...(Number(summary.in_doubt) > 0 ? [['Perhaps locked as well', dollars(summary.in_doubt), 'a stale close may have paid it back']] : []),
    ['Being recovered', dollars(summary.recovering), `from ${plural(summary.recovering_leases, 'lease')}`],
    ['Leaving channels', dollars(BigInt(summary.closing) + BigInt(summary.owed)), 'on its way to the ledger account'],
    ['In handed-off contracts', dollars(summary.in_pots), 'at their stakes'],
    ['Being redeemed', dollars(ledger.redeeming), 'until an issuer pays or returns it'],
    ['In bonds', dollars(ledger.bonded), `${dollars(ledger.bonds_lost)} lost`])];
}

async function download(party) {
  const href = URL.createObjectURL(await statement(party));
  html('a', { href, download: `statement-${party}.csv` }).click();
  URL.revokeObjectURL(href);
}

export function channelsPanel(party, width) {
  const open = () => ask(party, {
    title: 'Open a channel',
    verb: 'Open',
    fields: [{ name: 'peer', label: 'With' }, { name: 'amount', label: 'Deposit', echo: echoDollars, hint: '$' }],
    command: (read) => ({ open_channel: { peer: read('peer'), deposit: read('amount', readDollars) } }),
  });
  return panel({
    title: 'Channels',
    width,
    tools: action('ADMIN', 'Open a channel', open),
    content: paged('ListChannels', 'channels', { party }, (channels) =>
      table(channels, {
        With: (row) => [row.peer.name, html('small', {}, `channel ${row.id}`)],
        '>Free': (row) => [dollars(BigInt(row.free) - BigInt(row.half_signed)), html('small', {}, `theirs ${dollars(row.peer_free)}`),
          row.dispute?.kind === 'LONE_WITHDRAWAL' ? html('small', {}, `${row.dispute.sender.name} is withdrawing alone`)
          : row.free < 0 && html('small', {}, 'withdrawn ahead of repayment')],
        '>Proxies': (row) => `${row.proxies}`,
        '>': (row) => (row.stage === 'OPEN' ? channelActions(party, row)
          : [badge(row.stage), html('small', { class: 'wrap' }, row.reason)]),
      }, 'No channels.')),
  });
}

function channelActions(party, { id: channel, peer }) {
  const form = (verb, about, field, command) =>
    action('ADMIN', verb, () =>
      ask(party, { title: `${verb}: channel ${channel} with ${peer.name}`, verb, about, fields: [field], command }));
  const move = (verb, about) =>
    form(verb, about, { name: 'amount', label: 'Amount', echo: echoDollars, hint: '$' },
      (read) => ({ [verb.toLowerCase()]: { channel, amount: read('amount', readDollars) } }));
  return [
    move('Deposit', 'From your ledger account into the channel.'),
    move('Withdraw', 'From your free balance in the channel to your ledger account.'),
    form('Close', 'Closes the channel for good, and hands off all that it carries.', { name: 'reason', label: 'Reason' },
      (read) => ({ close_channel: { channel, reason: read('reason') } })),
  ];
}

/** One kind of event stands for both a rejection and a withdrawal. */
const WITHDRAWAL = /^(withdrawn|the other end gave it up)/;

/** A portfolio's events have their main figure in their amount. */
function noteOf({ kind, amount, text }) {
  if (kind === 'MARGIN_CALL') return `${text}; the time to meet it ends ${clock.when(amount)}`;
  return ['MARGIN_PAID', 'CLOSED_OUT'].includes(kind) ? [`your gain is ${change(amount)}`, text].filter(Boolean).join('; ') : text;
}

export const eventsPanel = (party) =>
  panel({
    title: 'Latest events',
    async content() {
      const after = Math.max(0, (await shared('GetSummary', { party })).last_event - EVENTS_SHOWN);
      const { events } = await call('ListEvents', { party, page_size: EVENTS_SHOWN, after });
      return table(events.reverse(), {
        When: timeOf,
        What: ({ kind, text }) => (kind === 'ASK_REJECTED' && WITHDRAWAL.test(text) ? 'ask withdrawn' : words(kind)),
        About: ({ kind, subject: id, trade }) =>
          trade?.reference ? link(trade.reference, 'contract', party, { id: trade.contract })
          : id && link(html('code', {}, shortId(id)), /^(CONTRACT|APPROVAL|ASK|RATE|MATURITY|COLLATERAL|TRADED|MARGIN|CLOS)/.test(kind) ? 'contract' : 'lease', party, { id }),
        Account: (event) => event.change !== '0' && (event.channel === undefined ? 'ledger' : `channel ${event.channel}`),
        '>Change': (event) => event.change !== '0' && gain(event.change),
        Note: (event) => wrap(event.payment ? paymentNote(event) : noteOf(event)),
      }, 'Nothing has happened yet.');
    },
  });
