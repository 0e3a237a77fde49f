// Hubs that ask more than a desk accepted, and its consent to that.

import { percent } from './format.js';
import { action, ask } from './forms.js';
import { nameOf } from './forward.js';
import { panel } from './panels.js';
import { link, paged, table } from './widgets.js';

export const describeRise = (contract) =>
  `Its hubs ask ${percent(contract.asked_rate_ppm)} a year, and you accepted ${percent(contract.accepted_rate_ppm)}. ` +
  'Unless you accept that, the lease is handed off: the contract goes on, and the interest stops.';

export const acceptRate = (party, contract) =>
  action('TRADING', 'Accept rate', () => ask(party, {
    title: `Accept ${percent(contract.asked_rate_ppm)} on ${nameOf(contract)}`,
    verb: 'Accept rate',
    about: describeRise(contract),
    command: () => ({ accept_rate: { contract: contract.id, rate_ppm: contract.asked_rate_ppm } }),
  }), 'primary');

export const risesPanel = (party) => panel({
  title: 'Hubs that ask more',
  content: paged('ListContracts', 'contracts', { party, needs_rate_consent: true }, (rows) => table(rows, {
    Contract: (row) => link(nameOf(row), 'contract', party, { id: row.id }),
    '>Accepted': (row) => percent(row.accepted_rate_ppm),
    '>Asked': (row) => percent(row.asked_rate_ppm),
    '>': (row) => acceptRate(party, row),
  }, 'Every lease is within the price that you accepted.')),
});
