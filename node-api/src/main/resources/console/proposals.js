// What waits for a second token.

import { html } from './dom.js';
import { clock, dollars, plural, words } from './format.js';
import { action, ask } from './forms.js';
import { effectOf, hasOpened } from './forward.js';
import { panel } from './panels.js';
import { askOf } from './requests.js';
import { proposalsOf, seesProposals } from './waiting.js';
import { facts, link, note, table, warning } from './widgets.js';

const askerOf = ({ token, label }) => `token ${token}${label && ` (${label})`}`;
const costOf = (proposal) => (proposal.at_risk === undefined ? 'not measured' : dollars(proposal.at_risk));
const inFull = ({ text }) => [html('pre', {}, text), note('In the fields, money is in cents, and a price is in cents a lot.')];
const whatOf = (proposal) => (proposal.sentence ? html('span', { class: 'wrap' }, proposal.sentence) : [words(proposal.action), inFull(proposal)]);

const TWIN = 'Another proposal asks for the same. Approving both does it twice.';
const hasTwin = (proposal, all) =>
  all.some((other) => other.id !== proposal.id && (other.sentence || other.text) === (proposal.sentence || proposal.text));

export const proposalsView = (party) => [
  panel({
    title: 'Waiting for a second approval',
    async content() {
      if (!seesProposals()) return note('Only an admin token sees these.');
      const all = await proposalsOf(party);
      return html('div', { class: 'asks' }, table(all, {
        'Asked by': (proposal) => html('span', { class: 'wrap' }, askerOf(proposal)),
        What: (proposal) => [whatOf(proposal), hasTwin(proposal, all) && warning(TWIN)],
        '>Can cost': costOf,
        Ends: (proposal) => clock.relative(proposal.expires_at),
        '>': (proposal) => [
          proposal.approved_by && html('small', {}, `approved by token ${proposal.approved_by}`),
          action('ADMIN', 'Reject', () => decide(party, proposal, 'Reject')),
          action('ADMIN', 'Approve', () => decide(party, proposal, 'Approve', hasTwin(proposal, all)), 'primary'),
        ],
      }, 'Nothing waits.'));
    },
  }),
];

/** For the top of a page, so that neither the asker nor an approver has to go and look. */
export async function proposalsWarning(party) {
  const all = await proposalsOf(party);
  return all.length > 0 && warning(
    `Waiting for a second approval: ${all.length === 1 ? all[0].sentence || words(all[0].action) : plural(all.length, 'request')}. `,
    link('See the proposals', 'proposals', party));
}

function decide(party, proposal, verb, isTwin) {
  const { request, contract, sentence } = proposal;
  const decided = request?.decide && contract && askOf(request, contract);
  const hasMoreTerms = Boolean(request?.open || request?.sponsor || (contract && !hasOpened(contract)));
  ask(party, {
    title: `${verb} a proposal`,
    verb,
    about: [
      sentence && html('p', {}, html('b', {}, sentence)),
      isTwin && warning(TWIN),
      decided?.doubt && warning(`Take care: ${decided.doubt}.`),
      facts(
        ['Asked by', askerOf(proposal)],
        ['The most that it can cost', proposal.at_risk === undefined && contract?.margin ? `up to your limit, now ${dollars(contract.margin.limit)}` : costOf(proposal)],
        ...(decided ? effectOf(contract, decided) : []),
        ['Ends', clock.when(proposal.expires_at)]),
      sentence ? html('details', { open: hasMoreTerms }, html('summary', {}, 'Every field'), inFull(proposal)) : whatOf(proposal),
    ],
    summary: () => `${verb} "${sentence || words(proposal.action)}"`,
    command: () => ({ countersign: { proposal: proposal.id, approve: verb === 'Approve' } }),
  });
}
