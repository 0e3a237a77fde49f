// What waits for a second token, for the pages and forms that must know.

import { call, shared } from './api.js';
import { caller } from './caller.js';
import { describeRequest } from './requests.js';

const LIMIT_MS = 5000;

export const seesProposals = () => caller.isAtLeast('ADMIN');

/** Each comes with the contract that it acts on, and with its sentence if it has one. Otherwise its fields are shown. */
export async function proposalsOf(party) {
  if (!seesProposals()) return [];
  const { proposals } = await call('ListProposals', { party }, LIMIT_MS);
  return Promise.all(proposals.map(async (proposal) => {
    const contract = proposal.contract && await shared('GetContract', { party, id: proposal.contract }).catch(() => null);
    const request = proposal.request_json && JSON.parse(proposal.request_json);
    return { ...proposal, contract, request, sentence: request && await describeRequest(request, contract).catch(() => false) };
  }));
}
