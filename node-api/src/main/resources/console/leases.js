// A hub's leases: the list, the search, and one lease with its repayments.

import { list, shared } from './api.js';
import { html } from './dom.js';
import { clock, count, dollars, percent, shortId } from './format.js';
import { action, ask } from './forms.js';
import { historyPanel, timeOf } from './history.js';
import { panel } from './panels.js';
import { pathPanel } from './path.js';
import { badge, link, paged, searchBox, table, warning } from './widgets.js';

const HOLDING = ['INSTALLING', 'ACTIVE', 'LEAVING', 'RECOVERING'];
const REPAYING = ['UNLOCKED', 'PROXY_PAID'];
const MOST_REPAYMENTS = 24;

const search = (party, text) => searchBox('Start of a lease or contract id', 'hub', party, text);
const leaseLink = (party, id) => link(html('code', {}, shortId(id)), 'lease', party, { id });

const listing = (party, query, ifEmpty) =>
  paged('ListLeases', 'leases', { party, ...query }, (rows) =>
    table(rows, {
      Lease: ({ id }) => leaseLink(party, id),
      Contract: (row) => html('code', {}, shortId(row.contract)),
      Path: (row) => row.path.map((each) => each.name).join(' → '),
      '>Locked': (row) => dollars(row.locked),
      '>Rate': (row) => row.rates_ppm[row.position - 1] && percent(row.rates_ppm[row.position - 1]),
      '>Earned': (row) => row.interest[row.position - 1] && dollars(row.interest[row.position - 1]),
      '>Term': (row) => count(row.term),
      Deadline: (row) => row.term > 0 && row.verdict === 'NO_VERDICT' && clock.relative(row.deadline),
      Stage: (row) => badge(row.stage),
    }, ifEmpty));

export const leasesPanel = (party) =>
  panel({ title: 'Leases', tools: search(party, ''), content: listing(party, { stages: HOLDING }, 'No lease holds money.') });

export function foundLeases(party, text) {
  const heading = html('div', { class: 'heading bare' },
    html('h1', {}, `Ids that start with ${text}`), link('Back to the hub', 'hub', party), search(party, text));
  if (!/^[0-9a-f]{1,64}$/i.test(text)) return [heading, warning('An id has only the digits 0 to 9 and a to f.')];
  return [
    heading,
    panel({ title: 'Leases with such an id', content: listing(party, { id_prefix: text }, 'None. A hub forgets a lease soon after its last deadline, but keeps its repayments.') }),
    panel({ title: 'Leases of contracts with such an id', content: listing(party, { contract_prefix: text }, 'None.') }),
    repaymentsPanel(party, () => searchesFor(party, text), "None was found. Those of a lease that the hub has forgotten are found only by the lease's id."),
  ];
}

/** A repayment is known by its lease, so a contract's are found through the leases that the hub still has. */
async function searchesFor(party, text) {
  const { entries } = await list('ListLeases', 'leases', { party, contract_prefix: text }, MOST_REPAYMENTS);
  const others = entries.filter(({ id }) => !id.startsWith(text.toLowerCase()));
  return [{ subject_prefix: text }, ...others.map(({ id, from }) => ({ subject_prefix: id, from_height: from }))];
}

function repayer({ kind, peer, amount }) {
  if (amount === '0') return `nothing was due from ${peer}`;
  return kind === 'UNLOCKED' ? peer : `the ledger, from the closed channel with ${peer}`;
}

const repaymentsPanel = (party, searches, ifEmpty) =>
  historyPanel(party, {
    title: 'Repayments',
    searches,
    kinds: REPAYING,
    most: MOST_REPAYMENTS,
    complete: async (event) => ({ ...event, peer: (await shared('GetChannel', { party, id: `${event.channel}` })).peer.name }),
    columns: {
      Lease: ({ subject }) => leaseLink(party, subject),
      'When (UTC)': timeOf,
      'Repaid by': repayer,
      '>Principal': (event) => dollars(event.amount),
      '>Last interest': ({ interest }) => (interest < 0 ? `you paid ${dollars(-BigInt(interest))}` : `you got ${dollars(interest)}`),
      Why: (event) => event.text,
    },
    ifEmpty,
    ifFull: 'These are the first. Type more of the id.',
  });

/** Null once the party has forgotten it. */
export const findLease = (party, id) => shared('GetLease', { party, id }).catch((error) => (error.code === 'NOT_FOUND' ? null : Promise.reject(error)));

export const canHandOff = (lease) => ['ACTIVE', 'LEAVING'].includes(lease?.stage);

export function leaseView(party, { id = '' }) {
  const load = () => findLease(party, id);
  const form = (role, verb, about, command) =>
    action(role, verb, () => ask(party, { title: `${verb}: lease ${shortId(id)}`, verb, about, command: () => command }));
  async function heading() {
    const lease = await load();
    const isHub = lease?.position > 0 && lease.position < lease.path.length - 1;
    return html('div', { class: 'heading' },
      html('h1', {}, `Lease ${shortId(id)}`),
      isHub && lease.stage === 'ACTIVE' &&
        form('ADMIN', 'Decline renewal', 'The contract must find other hubs by the deadline, or be handed off.', { decline_renewal: { lease: id } }),
      canHandOff(lease) &&
        form('TRADING', 'Hand off', 'Moves the collateral to the ledger now, for a fee.', { hand_off: { id } }));
  }
  return [
    panel({ width: 'bare', content: heading }),
    pathPanel(party, async () => (await load())?.id, 'This party no longer has its record.'),
    // Nothing is repaid before the lease's last term began.
    repaymentsPanel(party, async () => [{ subject_prefix: id, from_height: (await load())?.from }], 'Nothing has been repaid.'),
  ];
}
