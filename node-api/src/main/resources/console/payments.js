// Money that leaves a party's ledger account: transfers, and redemptions by an issuer.

import { call, shared } from './api.js';
import { html } from './dom.js';
import { clock, dollars, echoDollars, readDollars } from './format.js';
import { action, ask } from './forms.js';
import { historyPanel, timeOf } from './history.js';
import { complain } from './notices.js';
import { panel } from './panels.js';
import { table } from './widgets.js';

const AMOUNT = { name: 'amount', label: 'Amount', echo: echoDollars, hint: '$' };
const REFERENCE = { name: 'reference', label: 'Reference', hint: 'not secret', optional: true };

const OUTCOMES = { ISSUED: 'issued', REDEMPTION_ASKED: 'redemption asked', REDEEMED: 'redemption paid out', REDEMPTION_RETURNED: 'redemption returned' };
const PAYMENTS_SHOWN = 20;

export const paymentsPanels = (party) => [pastPayments(party), openRedemptions(party)];

const pastPayments = (party) =>
  historyPanel(party, {
    title: 'Transfers and redemptions',
    tools: [action('ADMIN', 'Transfer', () => transfer(party)), action('ADMIN', 'Redeem', () => redeem(party).catch(complain))],
    searches: () => [{ payments_only: true, page_size: 1000 }],
    latest: PAYMENTS_SHOWN,
    columns: {
      'When (UTC)': timeOf,
      What: ({ kind }) => OUTCOMES[kind] ?? 'transfer',
      '>Number': ({ payment }) => payment.number !== '0' && payment.number,
      Payment: (event) => html('span', { class: 'wrap' }, paymentNote(event)),
    },
    ifEmpty: 'There has been none.',
    ifFull: 'These are the latest. The statement has them all.',
  });

const openRedemptions = (party) =>
  panel({
    title: 'Open redemptions',
    async content() {
      const summary = await shared('GetSummary', { party });
      const open = summary.ledger.redeeming === '0' ? [] : (await call('GetIssuers', { party })).redemptions;
      return table(open.filter((row) => row.member.id === summary.party.id), {
        Redemption: (row) => row.number,
        Issuer: (row) => row.issuer.name,
        '>Amount': (row) => dollars(row.amount),
        Reference: (row) => row.reference,
        'Back if unanswered': (row) => clock.relative(row.returns_at),
      }, 'No redemption is open.');
    },
  });

const describeTransfer = (read) => `Pay ${read('amount', echoDollars)} to ${read('to')}`;
const describeRedemption = (read) => `Redeem ${read('amount', echoDollars)} at ${read('issuer')}`;

const transfer = (party) =>
  ask(party, {
    title: 'Pay another party',
    verb: 'Transfer',
    about: 'From your ledger account to theirs. It cannot be taken back.',
    fields: [{ name: 'to', label: 'To' }, AMOUNT, REFERENCE],
    preview: describeTransfer,
    summary: describeTransfer,
    command: (read) => ({ transfer: { to: read('to'), amount: read('amount', readDollars), reference: read('reference') } }),
  });

async function redeem(party) {
  const issuers = (await call('GetIssuers', { party })).issuers.filter((each) => each.threshold > 0).map((each) => each.party.name);
  if (issuers.length === 0) throw new Error('This ledger has no issuer.');
  ask(party, {
    title: 'Take money out of the ledger',
    verb: 'Redeem',
    about: 'The ledger holds it until the issuer pays it out or returns it. With no answer, it comes back by itself.',
    fields: [{ name: 'issuer', label: 'Issuer', hint: issuers.join(', '), value: issuers[0] }, AMOUNT, REFERENCE],
    preview: describeRedemption,
    summary: describeRedemption,
    done: 'asked. The ledger holds it until the issuer answers',
    command: (read) => ({ redeem: { issuer: read('issuer'), amount: read('amount', readDollars), reference: read('reference') } }),
  });
}

const wayOf = (kind, { from, to }) =>
  kind === 'REDEMPTION_RETURNED' ? `back to ${from.name}, not paid out by ${to.name}`
  : kind === 'REDEEMED' ? `paid out to ${from.name} by ${to.name}` : `from ${from.name} to ${to.name}`;

export const paymentNote = ({ kind, payment, text }) =>
  [`${dollars(payment.amount)} ${wayOf(kind, payment)}`, payment.reference, payment.bank_reference, payment.reason, text]
    .filter(Boolean).join('; ');
