// What a second approver reads. Run it with: node --test node-api/src/test/browser/proposals.test.mjs

import assert from 'node:assert/strict';
import { cp, mkdtemp, rm, writeFile } from 'node:fs/promises';
import { tmpdir } from 'node:os';
import { test } from 'node:test';

// Node.js takes a .js file for a module only beside such a package.json.
const folder = await mkdtemp(`${tmpdir()}/console-`);
await cp(new URL('../../main/resources/console', import.meta.url), folder, { recursive: true });
await writeFile(`${folder}/package.json`, '{"type": "module"}');
const { caller } = await import(`${folder}/caller.js`);
const { describeAsk } = await import(`${folder}/forward.js`);
const { proposalsOf } = await import(`${folder}/waiting.js`);
await rm(folder, { recursive: true });

const live = { end: 'FIRST', second: { name: 'bob' }, state: { lease: 'ab' } };
const CONTRACTS = {
  P: { ...live, reference: 'P', margin: {}, terms: { portfolio: { indexes: [{ name: 'C5TC', unit: 'DAY' }] } } },
  F: { ...live, reference: 'F', market: {}, terms: { forward: { unit: 'DAY', later_cut_offs: [] } } },
};

caller.isAtLeast = () => true;
globalThis.sessionStorage = { getItem: () => 'secret' };

async function sentences(contract, ...requests) {
  const proposals = requests.map((request) => ({ contract, request_json: JSON.stringify(request) }));
  globalThis.fetch = async (url) => Response.json(url.endsWith('/ListProposals') ? { proposals } : CONTRACTS[contract]);
  return (await proposalsOf('ann')).map((proposal) => proposal.sentence);
}

const trading = (more) =>
  ({ update: { operation: { portfolio: { trade: { id: '', buyer: 'FIRST', index: 'C5TC', months: 0, lots: '5', price: '100', ...more } } } } });

test("a portfolio's trade is put in words in each form that a request may give it", async () => {
  for (const [trade, words] of [
    [{ month: '2030-03' }, 'lots of C5TC for 2030-03'],
    [{ month: '2030-03', index: 'c5 tc' }, 'lots of c5 tc for 2030-03'],
    [{ month: '2030-11', months: 3 }, 'lots a month of C5TC for 2030-11 to 2031-01'],
    [{ month: '2030-Q2' }, 'lots a month of C5TC for 2030-Q2'],
    [{ month: 'Cal-2030' }, 'lots a month of C5TC for Cal-2030'],
    [{ month: 'Mar-30', months: 2 }, 'lots a month of C5TC for 2 months from Mar-30'],
  ]) {
    assert.deepEqual(await sentences('P', trading(trade)), [`P, with bob, ask: You buy 5 ${words} at $1.00 a day`]);
  }
});

test('a request that cannot be put in words hides no other', async () => {
  assert.deepEqual(
    await sentences('P', trading({ month: '2030-03', index: 'P5TC' }), { transfer: { to: 'cy', amount: '100' } }),
    [false, 'Pay $1.00 to cy']);
});

test("only the node's own ask says that a settlement takes all of a collateral", async () => {
  assert.deepEqual(await sentences('F', { settle: { gain: '-100' } }), ['F, with bob, ask: Settle, with -$1.00 for you']);
  assert.match(describeAsk(CONTRACTS.F, { id: '7', kind: 'SETTLE', gain: '-100' }), /takes all of one side's collateral/);
});

test('a re-route names the rate that it accepts', async () => {
  assert.deepEqual(
    await sentences('F', { reroute: { accept_rate_ppm: '900000' } }),
    ['F, with bob, ask: Move to other hubs, and pay the hubs up to 90.00% a year']);
});
