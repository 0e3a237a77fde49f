// Works through what the demo lacks: the default clock, TLS, an issuer with several signers, and a standby that takes over.
// The script `run` makes the network, and names its folder in KEELROW_DIR.

import assert from 'node:assert/strict';
import { execFile } from 'node:child_process';
import { readFile } from 'node:fs/promises';
import { createServer } from 'node:net';
import { promisify } from 'node:util';
import {
  act, api, card, check, execute, fill, follow, look, nodeOf, openContract, press, run, see, signIn, standbys, step, submit, trade, until, visit,
} from './driver.mjs';

const NODE = 'west-desks';
const keelrow = (...words) => promisify(execFile)('./keelrow', words);
const allServe = () => until('every process can do its job', () => keelrow('status').then(() => true, () => false), 120_000);

/** It is below the ports that outgoing connections take, so it stays free. */
const freePort = (port) => new Promise((resolve) => {
  const server = createServer().on('error', () => resolve(freePort(port + 1)));
  server.listen(port, '127.0.0.1', () => server.close(() => resolve(port)));
});

const isCurrent = (page) => page.waitForFunction(() => !document.querySelector('.stale'));

await check(async () => {
  const desk = await signIn('charterer');
  const index = 'IRON-ORE-DEMO';

  await step('over TLS and on the default clock, a trade is quoted in hours and days, and opens', async () => {
    assert.match(desk.url(), /^https:/);
    const date = new Date().toISOString().slice(0, 10);
    await execute('publisher', 'fixing', { post_fixings: { confirm: true, values: [{ index, date, value: 2_455_000, unit: 'TONNE' }] } });
    for (const party of ['charterer', 'shipowner']) {
      await until(`${party} sees the fixing`, async () => (await api(nodeOf[party], 'ListFixings', { index })).fixings.length > 0);
    }
    await press(desk, 'New trade');
    await fill(desk, trade('shipowner', 'slow'));
    assert.equal(await desk.locator('[name=lifetime]').getAttribute('placeholder'), '10m, and at most 1d');
    await press(desk, 'Quote');
    for (const shown of [/a term of 4\d h/, /in \d+ days/]) await see(desk.locator('dialog'), shown);
    await look(desk, 'slow-quote', false);
    await submit(desk, 'Open');
    const owner = await signIn('shipowner');
    await see(owner.getByRole('row', { name: 'slow' }), /in (9|10) min/);
    await act(owner, 'Approve');
    await owner.close();
    await openContract(desk, 'slow');
    await see(desk.locator('h1'), 'live');
    await look(desk, 'slow-contract');
  });

  await step('every view draws on the default clock', async () => {
    const hub = await signIn('dubai');
    for (const [page, view, shown] of [
      [desk, 'Desk', index], [desk, 'Ledger', '48 h'], [desk, 'Money', 'Free at the latest'],
      [hub, 'Hub', 'Every lease could be handed off in time'], [hub, 'Vitals', 'Earning'],
    ]) {
      await follow(page, view);
      await see(page, shown);
      await look(page, `slow-${view.toLowerCase()}`);
    }
    await hub.close();
  });

  await step('a redemption stays open after one signature of two, and is paid out after the second', async () => {
    await act(desk, 'Redeem', { amount: '7,000.25', reference: 'home' });
    const open = () => api(nodeOf.london, 'GetIssuers', { party: 'london' });
    const { number } = await until('the signers see the redemption', async () => (await open()).redemptions[0]);
    const sign = (signer) => execute(signer, 'redeem', {
      sign_order: { action: 'REDEEM', issuer: 'publisher', member: 'charterer', redemption: number, amount: 7000_25, bank_reference: 'WIRE-1' },
    });
    await sign('london');
    await desk.reload();
    const tile = desk.locator('.tiles > div', { hasText: 'Being redeemed' });
    await see(tile, '$7,000.25');
    await see(card(desk, 'Open redemptions'), /in [56] days/);
    await sign('athens');
    await see(card(desk, 'Transfers and redemptions'), '$7,000.25 paid out to charterer by publisher; home; WIRE-1');
    await see(desk, 'No redemption is open.');
    await see(tile, '$0.00');
    await look(desk, 'redeemed');
  });

  await step('a page follows a takeover by a standby that is newer than it, and its pending trade opens once', async () => {
    await follow(desk, 'Desk');
    await act(desk, 'New trade', trade('miller', 'across'), 'Open');
    const port = await freePort(16_000);
    const apiAddress = `127.0.0.1:${await freePort(port + 1)}`;
    standbys.push(`http://${apiAddress}`);
    await Promise.all([desk.waitForEvent('load', { timeout: 120_000 }), keelrow('standby', NODE, '--listen', `127.0.0.1:${port}`, '--api', apiAddress)]);
    await allServe();
    const miller = await signIn('miller');
    await see(desk.locator('.notice.warn'), 'is pending');

    // A process that is stopped is as silent as a lost host: calls to it hang.
    const pid = Number.parseInt(await readFile(`${process.env.KEELROW_DIR}/${NODE}/pid`, 'utf8'));
    process.kill(pid, 'SIGSTOP');
    try {
      await see(desk.locator('#health'), new RegExp(`${NODE}-standby .* keepers`));
      await isCurrent(desk);
      await Promise.all([see(desk, 'The trade with miller: done.'), act(miller.getByRole('row', { name: 'across' }), 'Approve')]);
      await see(card(desk, 'Contracts').getByRole('row', { name: 'across' }), 'live');
      assert.equal(await card(desk, 'Contracts').getByRole('row', { name: 'across' }).count(), 1);
      await follow(desk, 'Money');
      await see(card(desk, 'Transfers and redemptions'), 'WIRE-1');
      const [download] = await Promise.all([desk.waitForEvent('download'), press(desk, 'Download the statement')]);
      assert.match(await readFile(await download.path(), 'utf8'), /WIRE-1/);
      await look(desk, 'taken-over');
    } finally {
      process.kill(pid, 'SIGKILL');
    }
    await miller.close();
  });

  await step('the copy that is now the standby serves a console that works, also after a switchover', async () => {
    await allServe();
    const page = await visit(nodeOf.charterer);
    await follow(page, 'Money');
    await press(page, 'Transfer');
    await fill(page, { to: 'miller', amount: '12.50' });
    await keelrow('switchover', NODE);
    await submit(page, 'Transfer');
    for (const each of [page, desk]) {
      await see(each.locator('#health'), new RegExp(`${NODE} .* keepers`));
      await see(card(each, 'Transfers and redemptions'), '$12.50');
      assert.equal(await card(each, 'Transfers and redemptions').getByText('$12.50').count(), 1);
      await isCurrent(each);
    }
  });

  let approvers;
  await step('a payment above the policy\'s amount waits until a second person has seen and approved it', async () => {
    const node = nodeOf.miller;
    const admin = (label) => api(node, 'CreateToken', { party: 'miller', role: 'ADMIN', label });
    const tokens = [await admin('Ann'), await admin('Ben')];
    await execute('miller', 'guard', { set_policy: { second_approval: { above: 1000, approvers: tokens.map(({ id }) => id) } } });
    const [ann, ben] = await Promise.all(tokens.map(({ secret }) => visit(new URL(`#token=${secret}`, node))));
    await follow(ann, 'Money');
    await act(ann, 'Transfer', { to: 'shipowner', amount: '37.25' });
    await see(ann.locator('.notice.warn'), 'needs a second approval');
    await follow(ann, 'Proposals');
    await press(ann, 'Approve');
    await press(ann.locator('dialog'), 'Approve');
    await see(ann.locator('dialog'), 'the token that asked cannot approve');
    await follow(ben, 'Proposals');
    await press(ben, 'Approve');
    for (const shown of ['(Ann)', '$37.25', 'Pay $37.25 to shipowner']) await see(ben.locator('dialog'), shown);
    await look(ben, 'proposal', false);
    await submit(ben, 'Approve');
    await see(ben, 'Nothing waits.');
    await see(ann.locator('.notice.good'), '$37.25');
    approvers = { ann: tokens[0].secret, ben };
  });

  await step('a payment that waits is shown after a new sign-in, its twin needs a tick, and its approver is told that it failed', async () => {
    const { ben } = approvers;
    const asAnn = async () => {
      const page = await visit(new URL(`#token=${approvers.ann}`, nodeOf.miller));
      await follow(page, 'Money');
      return page;
    };
    const payment = { to: 'shipowner', amount: '900,000,000' };
    const sentence = 'Pay $900,000,000.00 to shipowner';
    const first = await asAnn();
    await act(first, 'Transfer', payment);
    await first.close();
    const ann = await asAnn();
    await see(ann.locator('main'), `Waiting for a second approval: ${sentence}`);
    await press(ann, 'Transfer');
    await fill(ann, payment);
    await press(ann.locator('dialog'), 'Transfer');
    await see(ann.locator('dialog'), 'the same already waits for a second approval');
    await fill(ann, { meant: true });
    await submit(ann, 'Transfer');

    await see(ben, 'Approving both does it twice');
    await ben.setViewportSize({ width: 380, height: 800 });
    const { x, width } = await ben.getByRole('button', { name: 'Approve' }).first().boundingBox();
    assert.ok(x + width <= 380, 'the button is on the screen of a phone');
    await press(ben, 'Approve');
    await press(ben.locator('dialog'), 'Approve');
    await see(ben.locator('dialog'), 'It is approved, but it failed');
    await press(ben.locator('dialog'), 'Back');
  });

  await step("a proposal to approve the other end's ask is in that ask's words, and ends with it", async () => {
    const { ben } = approvers;
    const reference = `TWICE-${run}`;
    const terms = { balance: { stakes: { first: 500_000, second: 500_000 }, maturity: 10_000_000 } };
    await api(nodeOf.shipowner, 'Execute', { party: 'shipowner', request_id: reference, open: { peer: 'miller', reference, terms } });
    const ann = await visit(new URL(`#token=${approvers.ann}`, nodeOf.miller));
    await act(ann.getByRole('row', { name: reference }), 'Approve');
    const row = ben.getByRole('row', { name: reference });
    await see(row, 'approve their ask: Open: running balance');
    await see(row, /in \d+ min/);
  });
});
