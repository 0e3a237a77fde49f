// Hubs that ask more than a desk accepted, and its consent to that.

import { call } from './api.js';
import { clock, percent } from './format.js';
import { action, ask } from './forms.js';
import { nameOf } from './forward.js';
import { complain } from './notices.js';
import { panel } from './panels.js';
import { link, paged, table } from './widgets.js';

export const describeRise = (contract) =>
  `The cheapest way to stay on hubs now costs ${percent(contract.asked_rate_ppm)} a year, and you accepted ${percent(contract.accepted_rate_ppm)}. ` +
  'Unless you accept that, the lease is handed off: the contract goes on, and the interest stops.';

/** Who asks more, and whether the price is that of another path. */
async function explain(party, contract) {
  const lease = await call('GetLease', { party, id: contract.state.lease });
  const hubs = await Promise.all(lease.path.slice(1, -1).map(async ({ name }, at) => {
    const { parties } = await call('ListParties', { name });
    return { name, paid: Number(lease.rates_ppm[at]), asks: Number(parties[0].offer?.rate_ppm ?? Infinity) };
  }));
  const moves = hubs.reduce((sum, hub) => sum + hub.asks, 0) > Number(contract.asked_rate_ppm);
  return [
    ...hubs.filter((hub) => hub.asks > hub.paid).map(({ name, paid, asks }) =>
      (asks === Infinity ? `${name} has stopped lending.` : `${name} has gone from ${percent(paid)} to ${percent(asks)}.`)),
    describeRise(contract),
    moves && 'That is the price of another path, so accepting it moves the contract there.',
    `The hand-off comes before the lease's deadline, ${clock.when(lease.deadline)}.`,
  ].filter(Boolean).join(' ');
}

export const acceptRate = (party, contract) =>
  action('TRADING', 'Accept rate', () => explain(party, contract).then((about) => ask(party, {
    title: `Accept ${percent(contract.asked_rate_ppm)} on ${nameOf(contract)}`,
    verb: 'Accept rate',
    about,
    command: () => ({ accept_rate: { contract: contract.id, rate_ppm: contract.asked_rate_ppm } }),
  })).catch(complain), 'primary');

export const risesPanel = (party) => panel({
  title: 'Hubs that ask more',
  content: paged('ListContracts', 'contracts', { party, needs_rate_consent: true }, (rows) => table(rows, {
    Contract: (row) => link(nameOf(row), 'contract', party, { id: row.id }),
    '>Accepted': (row) => percent(row.accepted_rate_ppm),
    '>Asked': (row) => percent(row.asked_rate_ppm),
    '>': (row) => acceptRate(party, row),
  }, 'Every lease is within the price that you accepted.')),
});
