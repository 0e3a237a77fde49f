// A request in words, for whoever must approve it.

import { call } from './api.js';
import { dollars, percent, price, size, unitOf } from './format.js';
import { describeAsk, nameOf, peerOf } from './forward.js';
import { indexesOf } from './portfolio.js';

/** A request may give a party by its number. */
const partyNamed = async (party) =>
  (/^\d+$/.test(party) && (await call('ListParties', { name: party }).catch(() => null))?.parties[0]?.name) || party;

const under = (reference) => (reference ? `, under the reference "${reference}"` : '');

function describeTerms({ forward, portfolio, balance, raw }, limit) {
  if (portfolio) return `a portfolio of ${indexesOf(portfolio)} by ${portfolio.publisher}, with a limit of ${dollars(limit)}`;
  if (balance) return `a running balance, with stakes of ${dollars(balance.stakes?.first ?? 0)} yours, ${dollars(balance.stakes?.second ?? 0)} theirs`;
  if (!forward) return `a contract under ${raw.rules}`;
  const buys = forward.buyer === 'FIRST';
  const { unit } = forward;
  const [own, theirs] = buys ? [forward.buyer_collateral, forward.seller_collateral] : [forward.seller_collateral, forward.buyer_collateral];
  const more = forward.later_cut_offs?.length;
  return `you ${buys ? 'buy' : 'sell'} ${size(forward.lots, unit)} lots a month of ${forward.index} by ${forward.publisher}`
    + ` for ${forward.month}${more > 0 ? ` (${more + 1} months)` : ''} at ${price(forward.price ?? 0, unit)} a ${unitOf(unit)};`
    + ` collateral ${dollars(own ?? 0)} yours, ${dollars(theirs ?? 0)} theirs`;
}

/** The ask that a request decides, or the one that it would make. */
export function askOf({ decide, update, settle, reroute }, contract) {
  if (decide) return contract.asks.find((each) => each.id === decide.ask);
  if (settle) return settle.gain !== undefined && { kind: 'SETTLE', gain: settle.gain };
  if (reroute) return { via: (reroute.route?.via ?? []).map((name) => ({ name })) };
  return update && { operation: update.operation, via: [] };
}

const ALONE = {
  transfer: async ({ to, amount, reference }) => `Pay ${dollars(amount)} to ${await partyNamed(to)}${under(reference)}`,
  redeem: async ({ issuer, amount, reference }) => `Redeem ${dollars(amount)} at ${await partyNamed(issuer)}${under(reference)}`,
  open: async ({ peer, terms, limit, reference }) => `Open with ${await partyNamed(peer)}: ${describeTerms(terms, limit)}${under(reference)}`,
  open_channel: async ({ peer, deposit }) => `Open a channel with ${await partyNamed(peer)}, and deposit ${dollars(deposit)}`,
  deposit: ({ channel, amount }) => `Deposit ${dollars(amount)} in channel ${channel}`,
  sponsor: ({ listing, funds }) => `Register ${listing?.name}${funds ? `, and pay it ${dollars(funds)}` : ''}`,
};

/** False for a command that has no sentence. `contract` is the one that it acts on, if any. */
export async function describeRequest(request, contract) {
  const name = Object.keys(ALONE).find((each) => request[each]);
  if (name) return ALONE[name](request[name]);
  if (!contract) return false;
  const on = `${nameOf(contract)}, with ${peerOf(contract)}`;
  if (request.set_limit) return `${on}: Change your limit from ${dollars(contract.margin.limit)} to ${dollars(request.set_limit.limit)}`;
  const ask = askOf(request, contract);
  const verb = request.decide ? `${request.decide.approve ? 'approve' : 'reject'} their ask` : 'ask';
  const limit = request.decide?.limit > 0 ? `, with a limit of ${dollars(request.decide.limit)}` : '';
  const rate = request.reroute?.accept_rate_ppm ? `, and pay the hubs up to ${percent(request.reroute.accept_rate_ppm)} a year` : '';
  return Boolean(ask) && `${on}, ${verb}: ${describeAsk(contract, ask)}${limit}${rate}`;
}
