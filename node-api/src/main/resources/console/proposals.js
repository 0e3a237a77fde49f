// What waits for a second token.

import { call } from './api.js';
import { html } from './dom.js';
import { clock, dollars, words } from './format.js';
import { action, ask, caller } from './forms.js';
import { panel } from './panels.js';
import { note, table } from './widgets.js';

const askerOf = ({ token, label }) => `token ${token}${label && ` (${label})`}`;
const costOf = (proposal) => (proposal.at_risk === undefined ? 'not measured' : dollars(proposal.at_risk));
const inFull = ({ text }) => html('pre', {}, text);

export const proposalsView = (party) => [
  panel({
    title: 'Waiting for a second approval',
    async content() {
      if (!['ADMIN', 'OPERATOR'].includes(caller.role)) return note('Only an admin token sees these.');
      const { proposals } = await call('ListProposals', { party });
      return table(proposals, {
        'Asked by': (proposal) => html('span', { class: 'wrap' }, askerOf(proposal)),
        What: (proposal) => [words(proposal.action), inFull(proposal)],
        '>Can cost': costOf,
        Ends: (proposal) => clock.relative(proposal.expires_at),
        '': (proposal) => [
          proposal.approved_by && html('small', {}, `approved by token ${proposal.approved_by}`),
          action('ADMIN', 'Approve', () => decide(party, proposal, 'Approve'), 'primary'),
          action('ADMIN', 'Reject', () => decide(party, proposal, 'Reject')),
        ],
      }, 'Nothing waits.');
    },
  }),
];

const decide = (party, proposal, verb) =>
  ask(party, {
    title: `${verb} a proposal`,
    verb,
    about: [
      note(`Asked by ${askerOf(proposal)}: ${words(proposal.action)}. The most that it can cost: ${costOf(proposal)}.`),
      inFull(proposal),
      note('In the fields, money is in cents, and a price is in cents a lot.'),
    ],
    command: () => ({ countersign: { proposal: proposal.id, approve: verb === 'Approve' } }),
  });
