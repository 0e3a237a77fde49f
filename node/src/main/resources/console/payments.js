// Money that leaves a party's ledger account: transfers, and redemptions by an issuer.

import { call, shared } from './api.js';
import { clock, dollars, readDollars } from './format.js';
import { action, ask } from './forms.js';
import { complain } from './notices.js';
import { panel } from './panels.js';
import { table } from './widgets.js';

const AMOUNT = { name: 'amount', label: 'Amount', hint: '$' };
const REFERENCE = { name: 'reference', label: 'Reference', hint: 'not secret', optional: true };

export const paymentsPanel = (party) =>
  panel({
    title: 'Transfers and redemptions',
    tools: [action('ADMIN', 'Transfer', () => transfer(party)), action('ADMIN', 'Redeem', () => redeem(party).catch(complain))],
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

const transfer = (party) =>
  ask(party, {
    title: 'Pay another party',
    verb: 'Transfer',
    about: 'From your ledger account to theirs. It cannot be taken back.',
    fields: [{ name: 'to', label: 'To' }, AMOUNT, REFERENCE],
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
    command: (read) => ({ redeem: { issuer: read('issuer'), amount: read('amount', readDollars), reference: read('reference') } }),
  });
}

export const paymentNote = ({ payment, text }) =>
  [`${dollars(payment.amount)} from ${payment.from.name} to ${payment.to.name}`, payment.reference, payment.bank_reference, payment.reason, text]
    .filter(Boolean).join('; ');
