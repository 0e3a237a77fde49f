// A portfolio from a margin call that its loser's limit holds back to its close-out.

import assert from 'node:assert/strict';
import { api, card, execute, fill, follow, look, month, nodeOf, openContract, press, run, see, signIn, step, until } from './driver.mjs';

const INDEXES = ['A', 'B', 'C', 'D', 'E', 'F'].map((letter) => `CALL-${letter}-${run}`);
const REFERENCE = `CALLED-${run}`;

const ask = (party, name, query) => api(nodeOf[party], name, { party, ...query });
const height = async () => Number((await api(nodeOf.charterer, 'GetNode', {})).height);
const shown = async (party) => (await ask(party, 'ListContracts', { reference: REFERENCE })).contracts[0];

let curves = 0;
const postCurve = (price) => execute('miller', `called-${curves++}`, {
  post_curve: { date: new Date().toISOString().slice(0, 10), confirm: true, prices: INDEXES.map((index) => ({ index, month, price, unit: 'DAY' })) },
});

/** The charterer asks, and the shipowner approves. */
async function agree(id, command, more) {
  const asking = execute('charterer', id, { ...command, wait_ms: 60_000 });
  const waiting = await until('the ask', async () => (await shown('shipowner'))?.asks.find((each) => each.needs_decision));
  await execute('shipowner', id, { decide: { contract: (await shown('shipowner')).id, ask: waiting.id, approve: true, ...more } });
  await asking;
}

/** Six lots at $10,000 on a margin of 2% leave both stakes at the least, so no margin step comes between the trades. */
async function openPortfolio() {
  await postCurve(1_000_000);
  const sealed = await height();
  await until('the curve counts', async () => (await height()) - sealed > 12);
  const portfolio = await api(nodeOf.charterer, 'DraftPortfolio', {
    publisher: 'miller', day_blocks: 60, least_stake: 1_000_000, indexes: INDEXES.map((name) => ({ name, margin_ppm: 20_000 })),
  });
  await agree('called', { open: { peer: 'shipowner', reference: REFERENCE, terms: { portfolio }, limit: 50_000_000, confirm: true } }, { limit: 1_000_000 });
  for (const index of INDEXES) {
    const trade = { id: index, buyer: 'FIRST', index, month, lots: 1, price: 1_000_000 };
    await agree(index, { update: { contract: REFERENCE, operation: { portfolio: { trade } } } });
  }
}

export async function marginCall() {
  await openPortfolio();
  const [winner, loser] = [await signIn('charterer'), await signIn('shipowner')];

  await step('a portfolio from the unchanged form says when its curve will count', async () => {
    await press(winner, 'New portfolio');
    await fill(winner, { peer: 'shipowner', publisher: 'miller', indexes: `${INDEXES[0]}:day:20%, ${INDEXES[1]}:day:20%`, limit: '500,000' });
    await press(winner.locator('dialog'), 'Open');
    await see(winner.locator('dialog'), /its newest will at about \d{4}-/);
    await press(winner.locator('dialog'), 'Back');
  });

  await step('each index that a desk holds has its curve drawn', async () => {
    for (const index of INDEXES) await see(card(winner, 'Forward curves'), index);
  });

  await step('a settlement whose curve has moved since its form opened is not sent', async () => {
    await openContract(winner, REFERENCE);
    await press(winner, 'Settle');
    await postCurve(1_150_000);
    await until('the call', async () => (await shown('charterer')).margin.call);
    await press(winner.locator('dialog'), 'Settle');
    await see(winner.locator('dialog'), 'Nothing was sent, since the curve now gives you +$9,000.00');
    await press(winner.locator('dialog'), 'Back');
  });

  await step('a margin call is at the top of both desks, and says what the limit must be', async () => {
    await follow(winner, 'Desk');
    const top = (page) => page.locator('main > section').first();
    await see(top(winner), 'Margin call: they were short by');
    for (const text of ['Margin call: you were short by', 'Meet it', 'Press Change limit', 'at least $19,000.00']) await see(top(loser), text);
    await look(loser, 'margin-call');
    await follow(top(loser), REFERENCE);
    await press(loser, 'Top up');
    for (const text of ['-$9,000.00 for you', 'at least $19,000.00']) await see(loser.locator('dialog'), text);
    await press(loser.locator('dialog'), 'Back');
    await press(loser, 'Trade');
    await fill(loser, { lots: '3' });
    await see(loser.locator('dialog'), '3 lots of one day');
    await press(loser.locator('dialog'), 'Back');
  });

  await step('a close-out shows its prices and what the stakes cut, and takes no more trades', async () => {
    const { meet_by: meetBy } = (await shown('charterer')).margin.call;
    await until('the end of the grace', async () => (await height()) >= meetBy, 120_000);
    await postCurve(1_300_000);
    await see(loser, /It is too late to meet it|It was closed out/);
    assert.equal(await loser.getByRole('button', { name: /^(Trade|Top up|Waive)$/ }).count(), 0);
    await openContract(winner, REFERENCE);
    for (const text of ['Closed out by the curve of', '$13,000.00', 'The stakes cut your gain by $8,000.00']) await see(winner.locator('main'), text);
    assert.doesNotMatch(await winner.locator('main > section').first().innerText(), /settled at maturity/i);
    await look(winner, 'closed-out');
    await winner.goBack();
    await see(card(winner, 'Contracts'), '+$18,000.00 if the stakes did not cap it');
  });
}
