// Works through a desk's and a hub's day in Chromium, on the network of `keelrow demo --keep`.
// docs/internals/architecture.md says how to run it.

import assert from 'node:assert/strict';
import { readFile } from 'node:fs/promises';
import {
  act, api, card, check, closeNotices, execute, fill, follow, hold, insist, lastEvent, look, month, nodeOf, openContract, press, run,
  see, seeEvent, signIn, step, submit, trade, until, visit,
} from './driver.mjs';
import { marginCall } from './margin-call.mjs';

/** Each panel refreshes by itself, so the terms may be a moment behind the headline. */
async function showsNoLiveFigures(page) {
  await card(page, 'Terms').getByText('Matures').first().waitFor({ state: 'detached' });
  assert.doesNotMatch(await page.locator('main').innerText(), /Mark|Matures|runs out/);
  assert.equal(await page.locator('main button').count(), 0);
}

const handedOff = {};

await check(async () => {
  const desk = await signIn('charterer');
  const miller = await signIn('miller');
  const hub = await signIn('london');

  await step('the token leaves the address, and a reload stays signed in', async () => {
    assert.doesNotMatch(desk.url(), /token/);
    await desk.reload();
    await see(desk, 'Free to trade');
    await look(desk, 'desk');
  });

  await step('a bad number is refused by name; then a quote and an open', async () => {
    await press(desk, 'New trade');
    await fill(desk, { ...trade('shipowner', `FFA-${run}`), price: '24,55' });
    await press(desk, 'Quote');
    await see(desk, "Price of one unit: '24,55' is not a number");
    await fill(desk, { price: '24.55' });
    await press(desk, 'Quote');
    await see(desk, 'yours at $21.21666, theirs at $27.88334');
    await look(desk, 'quote', false);
    await submit(desk, 'Open');
    await openContract(desk, `FFA-${run}`, `fa-${run.toUpperCase()}`);
  });

  await step('a quarter opens as one contract, and is marked, unwound and settled by month', async () => {
    const strips = await signIn('charterer');
    const year = new Date().getUTCFullYear() + 1;
    await execute('shipowner', 'days', { set_policy: { trust_days: 600 } });
    await act(strips, 'New trade', { ...trade('shipowner', `Q-${run}`), month: `${year}-Q2`, own: '300,000' }, 'Open');
    await openContract(strips, `Q-${run}`);
    await act(strips, 'Mark', { price: '25', month: `${year}-05` });
    await see(strips, `${year}-05: 30 lots, marked at $25.00`);
    await see(strips, `${year}-06: 30 lots, marked at $24.55`);
    await act(strips, 'Unwind', { lots: '30', price: '25.10', month: `${year}-04` });
    await see(strips, `${year}-04: closed; +$16,500.00 realised`);
    await look(strips, 'strip');
    await follow(strips, 'Desk');
    await see(card(strips, 'Positions').getByRole('row').filter({ hasText: `${year}-04` }), '+$16,500.00');
    await look(strips, 'strip-positions');
    await openContract(strips, `Q-${run}`);
    await act(strips, 'Settle', { price: '24.65' });
    await see(strips.locator('.tiles'), '+$22,500.00');
    await strips.close();
  });

  await step('mark, unwind, top up and hand off', async () => {
    await act(desk, 'Mark', { price: '25' });
    await see(desk, '+$13,500.00');
    await act(desk, 'Unwind', { lots: '10', price: '25.10' });
    await see(desk, '+$14,500.00');
    await act(desk, 'Top up', { own: '23,333.33' });
    await see(desk.locator('.tiles'), '$90,000.00');
    await look(desk, 'contract');
    await act(desk, 'Hand off');
    await see(desk, 'Ledger: a pot of');
    await look(desk, 'handed-off');
    [handedOff.lease, handedOff.contract] = await card(desk, 'Path').locator('dd code').allInnerTexts();
  });

  await step('a contract that is handed off offers no second hand-off', async () => {
    await desk.getByRole('button', { name: 'Hand off' }).waitFor({ state: 'detached' });
    await desk.getByRole('button', { name: 'Settle alone' }).waitFor();
  });

  await step('a hub finds a lease by the start of either id, and sees who repaid it and when', async () => {
    for (const id of [handedOff.lease, handedOff.contract]) {
      await follow(hub, 'Hub');
      await card(hub, 'Leases').getByRole('searchbox').fill(id.slice(0, 6).toUpperCase());
      await hub.keyboard.press('Enter');
      await see(hub.locator('h1'), 'Ids that start with');
      await card(hub, 'Repayments').getByRole('link', { name: handedOff.lease.slice(0, 8) }).first().waitFor();
      await follow(hub, handedOff.lease.slice(0, 8));
      await see(hub.locator('h1'), 'Lease');
      await card(hub, 'Repayments').getByRole('row', { name: /\d\d:\d\d:\d\d.* (charterer|dubai|athens) \$[1-9]/ }).waitFor();
      await look(hub, 'repaid');
      assert.equal(await hub.locator('main button').count(), 0);
    }
    await follow(hub, 'Hub');
  });

  await step('re-route and settle', async () => {
    const accepted = async () => (await api(nodeOf.charterer, 'GetContract', { party: 'charterer', id: handedOff.contract })).accepted_rate_ppm;
    const before = await accepted();
    const sent = desk.waitForRequest((request) => request.postData()?.includes('"reroute"'));
    await press(desk, 'Re-route');
    await fill(desk, { via: 'london athens singapore', rate: '25%' });
    await press(desk.locator('dialog'), 'Re-route');
    await see(desk, 'RATE_TOO_LOW');
    assert.equal((await sent).postDataJSON().reroute.route.stay, false, "it passes on the contract's stay");
    assert.equal(await desk.getByText(/Re-route .*: done/).count(), 0);
    assert.equal(await accepted(), before);
    await desk.keyboard.press('Escape');
    await act(desk, 'Re-route', { via: 'london athens singapore', rate: '26%' });
    await see(desk.locator('svg.path .name'), 'athens');
    await act(desk, 'Settle', { price: '26' });
    await see(desk, '+$34,500.00');
    await see(desk, 'as settled');
    await see(desk.locator('.tiles'), '$26.00');
    await showsNoLiveFigures(desk);
  });

  await step('an open waits for approval, and markup in its reference stays text', async () => {
    const reference = `<b>${run}</b>`;
    await follow(desk, 'Desk');
    await act(desk, 'New trade', trade('miller', reference), 'Open');
    await see(miller, 'Open: you sell 30 IRON-ORE-DEMO');
    await miller.setViewportSize({ width: 360, height: 740 });
    const { x, width } = await miller.getByRole('button', { name: 'Approve' }).first().boundingBox();
    assert.ok(x >= 0 && x + width <= 360, 'Approve is on the screen of a phone');
    await look(miller, 'phone', false);
    await press(miller, 'Approve');
    for (const shown of ['up to $100,000.00', 'as published by publisher', 'weekdays of', 'long-stop']) {
      await see(miller.locator('dialog'), shown);
    }
    await look(miller, 'approve', false);
    await see(desk.locator('.notice.warn'), 'is pending');
    await submit(miller, 'Approve');
    await see(miller.locator('.notice.good'), /Approve .*: done/);
    await see(desk, 'The trade with miller: done.');
    assert.equal(await desk.locator('.notice.warn').count(), 0);
    await miller.setViewportSize({ width: 1400, height: 900 });
    await openContract(desk, reference);
    await see(desk.locator('h1'), 'live');
    assert.equal(await desk.locator('h1 b').count(), 0);
  });

  await step('a rejected settlement leaves a trace at both ends', async () => {
    const ends = await Promise.all([[desk, 'charterer'], [miller, 'miller']].map(async ([page, party]) =>
      [page, party, await lastEvent(party)]));
    await press(desk, 'Settle');
    await fill(desk, { price: '2.60' });
    await see(desk.locator('dialog'), '-$100,000.00');
    await press(desk.locator('dialog'), 'Settle');
    await see(desk.locator('dialog'), 'far from the market');
    await look(desk, 'settle', false);
    assert.equal(await desk.locator('.notice.warn').count(), 0, 'a far price is not sent until its box is ticked');
    await fill(desk, { price: '26' });
    await see(desk.locator('dialog'), '+$43,500.00');
    await submit(desk, 'Settle');
    await see(miller, 'which is a price of $26.00');
    await act(miller, 'Reject', { reason: `too high ${run}` });
    await see(desk.locator('.notice.bad'), `too high ${run}`);
    await press(desk.locator('.notice.bad'), 'Close');
    await see(card(desk, 'Asks that did not happen'), `too high ${run}; the ask was to settle, with this end gaining $43,500.00`);
    await look(desk, 'rejected');
    await follow(desk, 'Desk');
    for (const [page, party, after] of ends) await seeEvent(page, party, after, 'ASK_REJECTED', 'ask rejected');
  });

  await step('a settlement that takes a whole collateral needs a tick at both ends', async () => {
    await openContract(desk, `<b>${run}</b>`);
    await press(desk, 'Settle');
    await fill(desk, { price: '260' });
    await insist(desk, 'Settle', 'far from the market');
    await see(miller.getByRole('row', { name: '-$100,000.00 for you' }), 'far from the market');
    await press(miller, 'Approve');
    await insist(miller, 'Approve', 'far from the market');
    await see(desk, 'as settled');
  });

  await step('settling alone pays by the index at maturity, and not by the mark', async () => {
    const index = `ALONE-${run}`;
    await follow(desk, 'Desk');
    await press(desk, 'New trade');
    await fill(desk, { ...trade('miller', index), index, life: '25s' });
    await insist(desk, 'Open', 'does not post');
    await press(desk.locator('.notice.warn'), 'Close');
    await press(miller, 'Approve');
    await insist(miller, 'Approve', 'does not post');
    await openContract(desk, index);
    await act(desk, 'Mark', { price: '24' });
    await act(desk, 'Settle alone');
    await see(desk.locator('h1'), /disputed|frozen/);
    const values = Array.from({ length: 31 }, (_, day) => new Date(Date.parse(`${month}-01`) + day * 86_400_000))
      .map((date) => ({ index, date: date.toISOString().slice(0, 10), value: 2_555_000, unit: 'TONNE' }));
    await execute('publisher', index, { post_fixings: { values, confirm: true } });
    await see(desk.locator('h1'), 'frozen');
    await see(desk, 'Your stake of $100,000.00');
    await look(desk, 'frozen');
    await see(desk.locator('h1'), 'ended');
    await look(desk, 'settled-alone');
    await see(desk.locator('.tiles'), '+$30,000.00');
    await see(desk, '$130,000.00');
    await see(desk.locator('.tiles'), '$25.55');
    await see(desk.locator('.tiles'), /from 2\d fixings/);
    await showsNoLiveFigures(desk);
  });

  await step('an open is rejected with a reason, and another is withdrawn', async () => {
    for (const reference of [`no-${run}`, `back-${run}`]) {
      await follow(desk, 'Desk');
      await act(desk, 'New trade', trade('miller', reference), 'Open');
      await press(desk.locator('.notice.warn'), 'Close');
    }
    await act(miller.getByRole('row', { name: `no-${run}` }), 'Reject', { reason: 'not our price' });
    await openContract(desk, `no-${run}`);
    await see(desk.locator('main'), 'not our price');
    await see(desk, 'It never opened.');
    await showsNoLiveFigures(desk);
    await openContract(desk, `back-${run}`);
    await act(desk, 'Withdraw');
    await see(desk.locator('h1'), 'failed');
    await see(desk.locator('.notice.bad'), 'not our price');
    await see(desk.locator('.notice.plain'), 'withdrawn by this end');
    await closeNotices(desk);
  });

  await step('a top-up adds what is typed, a cut takes it away, and both ends see by how much', async () => {
    const [page, reference] = [await signIn('charterer'), `more-${run}`];
    await act(page, 'New trade', trade('miller', reference), 'Open');
    await act(miller.getByRole('row', { name: reference }), 'Approve');
    await openContract(page, reference);
    for (const [verb, own, after, by] of [['Top up', '10,000', '$110,000.00', '+$10,000.00'], ['Cut collateral', '5,000', '$105,000.00', '-$5,000.00']]) {
      const words = `${after} yours (${by}), $100,000.00 theirs (unchanged)`;
      await press(page, verb);
      await fill(page, { own });
      await see(page.locator('dialog'), words);
      await look(page, 'collateral', false);
      await submit(page, verb);
      await Promise.all([see(page.locator('.notice.good'), words), act(miller.getByRole('row', { name: `${after} theirs (${by})` }), 'Approve')]);
      await see(page.locator('.tiles'), after);
    }
    await page.close();
  });

  await step('an unwind of too many lots shows no gain, and a withdrawn ask says what it was, in no red', async () => {
    const page = await signIn('charterer');
    await openContract(page, `more-${run}`);
    await press(page, 'Unwind');
    await fill(page, { lots: '40', price: '25.125' });
    await see(page.locator('dialog'), 'more lots than the 30 left');
    assert.doesNotMatch(await page.locator('dialog').innerText(), /For you/);
    await fill(page, { lots: '10' });
    await see(page.locator('dialog'), '+$5,750.00');
    await submit(page, 'Unwind');
    await act(page, 'Withdraw');
    await see(page.locator('.notice.plain'), 'withdrawn by this end');
    assert.equal(await page.locator('.notice.bad').count(), 0);
    await see(card(page, 'Asks that did not happen'), 'the ask was to unwind 10 of the lots at $25.125 a tonne');
    await page.close();
  });

  await step('an approved top-up that fails is shown as failed at both ends', async () => {
    const [page, reference] = [await signIn('charterer'), `more-${run}`];
    await execute('charterer', 'off', { hand_off: { id: reference } });
    await execute('charterer', 'cheap', { accept_rate: { contract: reference, rate_ppm: 1 } });
    await openContract(page, reference);
    await act(page, 'Top up', { own: '1,000' });
    await press(miller.getByRole('row', { name: '$106,000.00 theirs' }), 'Approve');
    await press(miller.locator('dialog'), 'Approve');
    await see(miller.locator('dialog, .notice.bad'), 'RATE_TOO_LOW');
    await miller.keyboard.press('Escape');
    await see(card(page, 'Asks that did not happen'), /RATE_TOO_LOW: .*the ask was to set the buyer's collateral/);
    await page.close();
  });

  await step('an unwind says what stays locked, and what a cap has cut', async () => {
    const page = await signIn('charterer');
    await openContract(page, `more-${run}`);
    await press(page, 'Unwind');
    await fill(page, { lots: '15', price: '28.55' });
    await see(page.locator('dialog'), 'cuts your gain by $10,000.00');
    await submit(page, 'Unwind');
    await Promise.all([
      see(page.locator('.notice.good'), /cuts your gain by \$10,000.00.* \$102,500.00 of your collateral stays locked/),
      see(miller.locator('.notice.good'), 'cuts your loss by $10,000.00'),
      act(miller.getByRole('row', { name: 'Unwind 15 lots' }), 'Approve'),
    ]);
    for (const shown of [/\$102,500.00 of your collateral stays locked.* must re-route it/, 'it is on the ledger']) await see(page.locator('main'), shown);
    await look(page, 'still-locked');
    await act(page, 'Re-route', { rate: '26%' });
    await page.locator('main').getByText('stays locked').waitFor({ state: 'detached' });
    await page.close();
  });

  await step("a settlement tells its lots' gain from what was realised, and stays in the day's result", async () => {
    const page = await signIn('charterer');
    const later = `${new Date().getUTCFullYear() + 1}-07`;
    await act(page, 'New trade', { ...trade('shipowner', `day-${run}`), month: later }, 'Open');
    await openContract(page, `day-${run}`);
    await act(page, 'Unwind', { lots: '10', price: '25.05' });
    await see(page.locator('h1'), 'buy 20');
    await press(page, 'Settle');
    await fill(page, { price: '24.35' });
    await see(page.locator('dialog'), 'In all');
    assert.match(await page.locator('dialog').innerText(), /-\$4,000.00 on these lots\s+Already realised\s+\+\$5,000.00\s+In all\s+\+\$1,000.00/);
    await submit(page, 'Settle');
    await see(page.locator('h1'), /buy 30 .*ended/);
    await follow(page, 'Desk');
    await see(card(page, 'Positions').getByRole('row').filter({ hasText: later }), '+$1,000.00');
    await see(page.locator('.tiles'), 'Closed today');
    await look(page, 'closed-today');
    await page.close();
  });

  await step('a new trade that is entered again after a reload is refused', async () => {
    const page = await signIn('charterer');
    const twice = { ...trade('miller', ''), lots: '17' };
    await act(page, 'New trade', twice, 'Open');
    await page.reload();
    await press(page, 'New trade');
    await fill(page, twice);
    await press(page, 'Open');
    await see(page.locator('dialog'), 'still under way');
    await page.close();
    await act(miller.getByRole('row', { name: 'you sell 17' }), 'Reject');
  });

  await step('an address with a strange party or contract says so', async () => {
    const page = await signIn('charterer');
    await page.evaluate(() => (location.hash = 'view=desk&party=shipowner'));
    await see(page, 'no party called shipowner');
    assert.equal(await page.getByText('Free to trade').count(), 0);
    await look(page, 'strange-party', false);
    await page.evaluate(() => (location.hash = `view=contract&party=charterer&id=${'ab'.repeat(32)}`));
    await see(page, 'NOT_FOUND');
    await page.getByText('Loading…').first().waitFor({ state: 'detached' });
    await page.close();
  });

  await step('a notice does not outlast a sign-out', async () => {
    const page = await signIn('charterer');
    await act(page, 'New trade', trade('miller', `out-${run}`), 'Open');
    await see(page.locator('.notice'), 'is pending');
    await press(page, 'Sign out');
    assert.equal(await page.locator('.notice').count(), 0);
    await page.close();
    await act(miller.getByRole('row', { name: `out-${run}` }), 'Reject');
  });

  await step('a form names its party, goes with its page, and opens once', async () => {
    const page = await signIn('charterer');
    const choose = async (party) => {
      await page.getByLabel('Party', { exact: true }).selectOption(party);
      await page.waitForFunction((name) => document.title.startsWith(name), party);
    };
    await choose('miller');
    await press(page, 'New trade');
    await see(page.locator('dialog h2'), 'miller');
    await page.goBack();
    await page.locator('dialog').waitFor({ state: 'detached' });

    // New trade asks for the fixings last, and opens its form when they have come.
    const late = async (meanwhile) => {
      const release = await hold(page, 'ListFixings');
      await meanwhile();
      await Promise.all([page.waitForResponse('**/ListFixings'), release()]);
      await page.waitForTimeout(1000);
    };
    await late(async () => {
      await press(page, 'New trade');
      await choose('miller');
    });
    assert.equal(await page.locator('dialog').count(), 0);
    await late(() => page.getByRole('button', { name: 'New trade' }).dblclick());
    await page.locator('dialog').first().waitFor();
    assert.equal(await page.locator('dialog').count(), 1);

    await fill(page, { ...trade('shipowner', ''), month: 'Q1-98', life: '', unit: 'day', lots: '7.5', price: '1,250.55' });
    await press(page, 'Quote');
    await see(page, 'must be an even number of cents');
    await page.close();
  });

  await step('a command outlives Esc and a reload, and happens once', async () => {
    const page = await signIn('charterer');
    const withdrawn = async () => {
      const { channels: [{ withdrawn: both }] } = await api(nodeOf.charterer, 'ListChannels', { party: 'charterer' });
      return Number(both.first) + Number(both.second);
    };
    const withdraw = async () => {
      await press(card(page, 'Channels'), 'Withdraw');
      await fill(page, { amount: '5,000' });
      await press(page.locator('dialog'), 'Withdraw');
    };
    const before = await withdrawn();
    await follow(page, 'Money');
    const release = await hold(page, 'Execute');
    await withdraw();
    await page.keyboard.press('Escape');
    await page.locator('dialog').waitFor({ state: 'detached' });
    await see(page.locator('.notice.warn'), /charterer .* do not enter it again/);
    await withdraw();
    await see(page.locator('dialog'), 'still under way');
    await page.reload();
    await see(page.locator('.notice.warn'), 'do not enter it again');
    release();
    await see(page.locator('.notice.good'), /charterer · Withdraw.*: done/);
    assert.equal(await withdrawn(), before + 5000_00);
    await page.close();
  });

  await step('outcomes that come together can each be read, and a deal that cannot be weighed says that nothing was sent', async () => {
    const page = await signIn('charterer');
    await follow(page, 'Money');
    const release = await hold(page, 'Execute');
    for (const amount of ['1.01', '1.02']) {
      await press(page, 'Transfer');
      await fill(page, { to: 'miller', amount });
      await press(page.locator('dialog'), 'Transfer');
      await see(page.locator('.notice.warn'), `$${amount}`);
      await page.keyboard.press('Escape');
      await page.locator('dialog').waitFor({ state: 'detached' });
    }
    await page.reload();
    await see(page.locator('.notice.warn'), '$1.02');
    release();
    await until('both outcomes are shown', async () => (await page.locator('.notice.good').count()) === 2);

    await page.route(/GetDoubts|GetCutOff/, (route) => route.abort());
    await follow(page, 'Desk');
    await press(page, 'New trade');
    await fill(page, trade('shipowner', `UNSENT-${run}`));
    await press(page.locator('dialog'), 'Open');
    await see(page.locator('dialog'), 'Nothing was sent');
    await page.close();
  });

  await step('a token that ends while a command is pending leaves word of it', async () => {
    const token = await api(nodeOf.charterer, 'CreateToken', { party: 'charterer', role: 'ADMIN' });
    const page = await visit(new URL(`/console/#token=${token.secret}`, nodeOf.charterer));
    await act(page, 'New trade', trade('miller', `cut-${run}`), 'Open');
    await api(nodeOf.charterer, 'RevokeToken', { id: token.id });
    await see(page.locator('.sign-in'), 'The trade with miller may still happen');
    await page.close();
    await act(miller.getByRole('row', { name: `cut-${run}` }), 'Reject');
  });

  await step("a monitor's token is told that the console is not for it", async () => {
    const token = await api(nodeOf.miller, 'CreateToken', { role: 'MONITOR' });
    const page = await visit(new URL(`/console/#token=${token.secret}`, nodeOf.miller));
    await see(page.locator('.sign-in'), "only for the node's metrics");
    await page.close();
  });

  await step('a stall dims the page within seconds, and the page recovers as soon as it ends', async () => {
    const page = await signIn('charterer');
    await see(page, 'Free to trade');
    let resume;
    const stall = new Promise((resolve) => (resume = resolve));
    await page.route('**/keelrow.v1.Keelrow/*', (route) => stall.then(() => route.continue()).catch(() => {}));
    await page.locator('main.stale').waitFor({ timeout: 10_000 });
    await see(page.getByRole('alert'), 'may be out of date');
    await page.waitForTimeout(5000);
    resume();
    await page.waitForFunction(() => !document.querySelector('.stale'), null, { timeout: 15_000 });
    // Two more readings show that no long rest follows the slow one.
    for (const _ of [1, 2]) await page.waitForResponse('**/GetBook', { timeout: 15_000 });
    await page.close();
  });

  await step('blotters: a bad row, a dry run, a match and a difference', async () => {
    const choose = (page, ...rows) => page.locator('dialog [name=file]').setInputFiles({
      name: 'blotter.csv',
      mimeType: 'text/csv',
      buffer: Buffer.from(['trade_id,counterparty,side,price,index,month,lots,unit,own_collateral,their_collateral',
        ...rows.map((row) => `${run}-${row},BOXES-DEMO,${month},10,container,5000,5000`)].join('\r\n')),
    });
    await follow(desk, 'Desk');
    await press(desk, 'Import a file');
    await fill(desk, { publisher: 'publisher' });
    await choose(desk, 'a,miller,buy,2400', 'b,miller,buy,2.410');
    await press(desk, 'Dry run');
    await see(desk, "line 3, price: '2.410' is ambiguous");
    assert.equal(await desk.getByLabel('Skip bad rows').isChecked(), false);
    await look(desk, 'import', false);
    const release = await hold(desk, 'ImportBlotter');
    await press(desk, 'Import');
    await desk.keyboard.press('Escape');
    await desk.locator('dialog').waitFor({ state: 'detached' });
    release();
    await see(desk.locator('.notice.bad'), /Nothing was entered.*line 3/);
    await closeNotices(desk);
    await press(desk, 'Import a file');
    await fill(desk, { publisher: 'publisher' });
    await choose(desk, 'a,miller,buy,2400', 'b,miller,buy,2410');
    await submit(desk, 'Import');
    await press(miller, 'Import a file');
    await fill(miller, { publisher: 'publisher' });
    await choose(miller, 'a,charterer,sell,2400', 'b,charterer,sell,2415');
    await submit(miller, 'Import');
    await see(miller, 'charterer has price $2410.00, not $2415.00');
    await see(desk, 'miller has price $2415.00, not $2410.00');
    await look(miller, 'blotter');
    await act(card(desk, 'Blotter').getByRole('row', { name: `${run}-b` }), 'Cancel', {}, 'Cancel the trade');
    await openContract(desk, `${run}-a`);
    await see(desk.locator('h1'), 'live');
  });

  await step('a row that looks like a slip is bad until it is confirmed, and shows what its hubs get', async () => {
    await follow(desk, 'Desk');
    await press(desk, 'Import a file');
    await fill(desk, { publisher: 'publisher' });
    await desk.locator('dialog [name=file]').setInputFiles({
      name: 'blotter.csv',
      mimeType: 'text/csv',
      buffer: Buffer.from(['trade_id,price,index,unit,counterparty,side,month,lots,own_collateral,their_collateral',
        ...['x,24105.00,BOXES-DEMO,container', 'y,2400,BOXES-DEMMO,container', 'z,2400,BOXES-DEMO,day']
          .map((row) => `${run}-${row},miller,buy,${month},10,5000,5000`)].join('\r\n')),
    });
    await press(desk, 'Import');
    await see(desk, /Nothing was entered.*3 bad/);
    await see(desk, 'line 2: it is far from the market');
    await fill(desk, { confirmed: `${run}-x` });
    await press(desk, 'Dry run');
    await see(desk, /1 new.*2 bad\. The hubs get at most [\d.]+% a year/);
    await desk.keyboard.press('Escape');
    await desk.locator('dialog').waitFor({ state: 'detached' });
  });

  await step('a doubt that a line raises stops a file until that line is accepted', async () => {
    const page = await signIn('tanker-pool');
    await press(page, 'Import a file');
    await page.locator('dialog [name=file]').setInputFiles({
      name: 'blotter.csv',
      mimeType: 'text/csv',
      buffer: Buffer.from(['Cancelled trades', 'trade_id,counterparty,side,price,index,month,lots,unit,own_collateral,their_collateral',
        `${run}-c,shipowner,buy,2400,BOXES-DEMO,${month},10,container,5000,5000`].join('\r\n')),
    });
    for (const [accept, refusal] of [['', '--accept-line 1'], ['one', 'is not a list of line numbers'], ['3', '--accept-line 1']]) {
      await fill(page, { publisher: 'publisher', accept });
      await press(page, 'Import');
      await see(page.locator('dialog .warning'), refusal);
    }
    await fill(page, { accept: '1' });
    await submit(page, 'Import');
    await see(page.locator('.notice.good'), 'Entered: 1 new');
    const { rows } = await api(nodeOf['tanker-pool'], 'ListBlotter', { party: 'tanker-pool' });
    assert.deepEqual(rows.map((row) => row.trade_id), [`${run}-c`]);
    await page.close();
  });

  await step('where is my money, and the statement', async () => {
    await follow(desk, 'Money');
    await see(desk, 'Free at the latest');
    await look(desk, 'money');
    const [download] = await Promise.all([desk.waitForEvent('download'), press(desk, 'Download the statement')]);
    assert.match(await readFile(await download.path(), 'utf8'), /closing/i);
  });

  await step("a hub's rate, limits, deposit and lease", async () => {
    await see(hub, 'Every lease could be handed off in time');
    await act(hub, 'Rate and sizes', { rate: '8.25%' }, 'Publish');
    await see(hub, '8.25% a year');
    await act(hub, 'Limits', { budget: '60,000,000', caps: 'miller=15,000,000', silence: '3h' }, 'Save');
    await see(hub, 'after 3h');
    await see(hub, 'Cap for miller');
    // A form that has stood open does not undo a limit that was set meanwhile.
    await press(hub, 'Limits');
    await execute('london', 'budget', { set_policy: { budget: 55_000_000_00, cap: { by_neighbour: { dubai: 40_000_000_00 } } } });
    await fill(hub, { silence: '4h', caps: 'miller=16,000,000' });
    await submit(hub, 'Save');
    await see(hub, 'after 4h');
    const { policy } = await api(nodeOf.london, 'GetSummary', { party: 'london' });
    assert.equal(policy.budget, '5500000000');
    assert.deepEqual(policy.caps.by_neighbour, { miller: '1600000000', dubai: '4000000000' });
    await act(hub, 'Deposit', { amount: '1,000' });
    await look(hub, 'hub');
    await card(hub, 'Leases').getByRole('link').first().click();
    await see(hub.locator('svg.path'), 'you');
    await look(hub, 'lease');
  });

  await step('a form that has stood open does not trust a party again', async () => {
    const change = (id, edit) => execute('miller', id, { set_policy: edit });
    await change('trust', { trusted: { parties: ['athens', 'dubai'] } });
    const page = await signIn('miller');
    await press(page, 'Policy');
    await page.locator('dialog[open]').waitFor();
    await change('distrust', { distrust: { parties: ['dubai'] } });
    await fill(page, { trusted: 'dubai, london' });
    await submit(page, 'Save');
    await see(page, 'Trading policy: done');
    assert.deepEqual((await api(nodeOf.miller, 'GetSummary', { party: 'miller' })).policy.trusted.parties, ['london']);
    await page.close();
  });

  await step('a form that has stood open does not trust a publisher again', async () => {
    const trust = (...parties) => execute('miller', `publishers-${parties.length}`, { set_policy: { trust_publishers: { parties } } });
    await trust('publisher', 'shipowner');
    const page = await signIn('miller');
    await press(page, 'Policy');
    await page.locator('dialog[open]').waitFor();
    await trust('publisher');
    await fill(page, { publishers: 'publisher, shipowner, athens' });
    await submit(page, 'Save');
    await see(page, 'Trading policy: done');
    const { policy } = await api(nodeOf.miller, 'GetSummary', { party: 'miller' });
    assert.deepEqual(policy.trust_publishers.parties.toSorted(), ['athens', 'publisher']);
    await page.close();
  });

  await step('a form that has stood open does not bring back an old rate', async () => {
    const offer = async () => (await api(nodeOf.london, 'GetSummary', { party: 'london' })).offer;
    const page = await signIn('london');
    await press(page, 'Rate and sizes');
    await execute('london', 'rate', { publish: { offer: { rate_ppm: 81_000 } } });
    await fill(page, { most: '19,000,000' });
    await submit(page, 'Publish');
    await see(page, 'to $19,000,000.00');
    assert.equal(Number((await offer()).rate_ppm), 81_000);
    await page.close();
  });

  await step('marks with no neighbour are refused by the name of that field', async () => {
    const page = await signIn('london');
    await press(page, 'Funding');
    await fill(page, { below: '1,000', above: '2,000' });
    await press(page, 'Save');
    await see(page.locator('dialog .warning'), 'Neighbour: name the one');
    await page.close();
  });

  await step('drain, and stop', async () => {
    await hub.getByLabel('Party', { exact: true }).selectOption('athens');
    await act(hub, 'Drain');
    await see(hub, 'Draining: it takes no new lease');
    await see(hub, 'not listed as a hub');
    // An offer that the node refuses leaves the hub as it was.
    await press(hub, 'Stop draining');
    await fill(hub, { rate: '9%', least: '900,000,000' });
    await press(hub.locator('dialog'), 'Lend again');
    await see(hub.locator('dialog'), 'INVALID');
    assert.equal(await hub.getByText('Stop draining: done').count(), 0);
    assert.equal((await api(nodeOf.athens, 'GetSummary', { party: 'athens' })).policy.draining, true);
    await press(hub.locator('dialog'), 'Back');
    await act(hub, 'Stop draining', { rate: '9%' }, 'Lend again');
    await see(hub, 'to $20,000,000.00');
    await see(hub, '9.00% a year');
  });

  await step('the ledger shows a dispute counting down', async () => {
    await follow(hub, 'Ledger');
    await openContract(desk, `${run}-a`);
    await Promise.all([see(hub, 'Time left to answer'), act(desk, 'Settle alone')]);
    await look(hub, 'ledger');
  });

  await step("vitals show the share of each channel's capital that earns", async () => {
    // No request need have been slow, so one is added to the node's answer.
    await hub.route('**/GetVitals', async (route) => {
      const vitals = await api(nodeOf.london, 'GetVitals', { party: 'london' });
      vitals.slow_requests.unshift({ request_id: 'slow-1', command: 'withdraw', began_ms: '1', took_ms: '1234', waited_for: 'dubai to answer' });
      await route.fulfill({ json: vitals });
    });
    await follow(hub, 'Vitals');
    await see(hub, 'Earning');
    await card(hub, 'Slow requests').getByRole('row', { name: /withdraw.*slow-1.*1,234 ms.*dubai to answer/ }).waitFor();
    await look(hub, 'vitals');
    await follow(hub, 'Ledger');
    await hub.unroute('**/GetVitals');
  });

  await step('a read-only token gets no commands, and is signed out when revoked', async () => {
    const token = await api(nodeOf.miller, 'CreateToken', { party: 'miller', role: 'READ_ONLY' });
    const page = await visit(new URL('/console/', nodeOf.miller));
    await page.getByLabel('Token').fill(token.secret);
    await press(page, 'Sign in');
    await see(page, 'Free to trade');
    assert.deepEqual(await page.getByLabel('Party', { exact: true }).locator('option').allInnerTexts(), ['miller']);
    assert.equal(await page.getByRole('button', { name: 'Policy' }).count(), 0);
    await page.setViewportSize({ width: 420, height: 800 });
    await page.emulateMedia({ colorScheme: 'dark' });
    await look(page, 'narrow', false);
    await api(nodeOf.miller, 'RevokeToken', { id: token.id });
    await see(page, 'UNAUTHENTICATED');
    await page.getByLabel('Token').waitFor();
  });

  await step('an amount is shown as it was read, and one with three decimals or of nothing is refused', async () => {
    const page = await signIn('charterer');
    const box = page.locator('dialog');
    await press(page, 'New trade');
    await fill(page, { ...trade('miller', ''), price: '24.550', theirs: '50.000' });
    for (const shown of ['Read as $24.55 a tonne', 'Read as $100,000.00']) await see(box, shown);
    await press(box, 'Open');
    await see(box, "Their collateral: '50.000' has too many decimals");
    await look(page, 'amounts', false);
    await press(box, 'Back');
    await follow(page, 'Money');
    await press(page, 'Transfer');
    for (const [amount, refusal] of [['50.000', "'50.000' has too many decimals"], ['1.250', "'1.250' has too many decimals"], ['0', 'at least one cent']]) {
      await fill(page, { to: 'miller', amount });
      await press(box, 'Transfer');
      await see(box, refusal);
    }
    await fill(page, { amount: '1250' });
    await see(box, 'Pay $1,250.00 to miller');
    await submit(page, 'Transfer');
    await see(page.locator('.notice.good'), 'Pay $1,250.00 to miller: done');
    await page.close();
  });

  await step('a transfer with a reference, and a redemption that is returned', async () => {
    const page = await signIn('charterer');
    await follow(page, 'Money');
    const before = await lastEvent('charterer');
    await act(page, 'Transfer', { to: 'miller', amount: '12.50', reference: `<b>${run}</b>` });
    await seeEvent(page, 'charterer', before, (event) => event.payment?.amount === '1250', `$12.50 from charterer to miller; <b>${run}</b>`);
    await act(page, 'Redeem', { amount: '7.25', reference: `home-${run}` });
    await see(card(page, 'Open redemptions'), `home-${run}`);
    await see(page.locator('.tiles > div', { hasText: 'Being redeemed' }), '$7.25');
    const { redemptions } = await api(nodeOf.publisher, 'GetIssuers', { party: 'publisher' });
    const order = { action: 'RETURN', issuer: 'publisher', member: 'charterer', redemption: redemptions.at(-1).number, reason: 'no such account' };
    await execute('publisher', 'return', { sign_order: order });
    await seeEvent(page, 'charterer', before, 'REDEMPTION_RETURNED', `home-${run}; no such account`);
    await see(page, 'No redemption is open.');
    await page.close();
  });

  await step('a page that is opened later lists what became of each transfer and redemption', async () => {
    const page = await signIn('charterer');
    await follow(page, 'Money');
    const listed = card(page, 'Transfers and redemptions');
    await see(listed, 'redemption returned');
    assert.deepEqual((await listed.locator('.wrap').allInnerTexts()).slice(0, 4).map((text) => text.replace(/; fees .*/, '')), [
      `$7.25 back to charterer, not paid out by publisher; home-${run}; no such account`,
      `$7.25 from charterer to publisher; home-${run}`,
      `$12.50 from charterer to miller; <b>${run}</b>`,
      '$1,250.00 from charterer to miller',
    ]);
    await look(page, 'payments');
    await page.close();
  });

  await step('a fixing that uses most of a collateral warns the desk', async () => {
    const index = `LOW-${run}`;
    const post = (value) => execute('publisher', `${index}-${value}`, {
      post_fixings: { confirm: true, values: [{ index, date: new Date().toISOString().slice(0, 10), value, unit: 'TONNE' }] },
    });
    await post(2_455_000);
    const page = await signIn('charterer');
    await act(page, 'New trade', { ...trade('shipowner', index), index, lots: '15', own: '50,000' }, 'Open');
    await see(card(page, 'Positions'), index);
    const before = await lastEvent('charterer');
    await post(2_190_000);
    await seeEvent(page, 'charterer', before, 'COLLATERAL_LOW', "over three quarters of this end's collateral");
    await see(page, 'The published prices use over three quarters of your collateral');
    await see(card(page, 'Positions'), '79%');
    await page.close();
  });

  await step('a trade at the curve shows no gain; the next curve gives the result, which is drawn, grouped and saved', async () => {
    const index = `FWD-${run}`;
    const year = new Date().getUTCFullYear() + 1;
    const date = new Date().toISOString().slice(0, 10);
    const post = (rise) => execute('publisher', `${index}-${rise}`, {
      post_curve: { date, prices: [['Q1', 2_200_000], ['Q2', 2_455_000], ['Q3', 2_700_000], ['Q4', 2_600_000]]
        .map(([quarter, price]) => ({ index, month: `${year}-${quarter}`, price: price + rise, unit: 'TONNE' })) },
    });
    await execute('publisher', index, { post_fixings: { confirm: true, values: [{ index, date, value: 1_500_000, unit: 'TONNE' }] } });
    await post(0);
    // Until a first curve counts, a trade is also weighed against the index.
    const { height, params } = await api(nodeOf.publisher, 'GetNode', {});
    await until('the curve counts', async () => (await api(nodeOf.charterer, 'GetNode', {})).height - height > params.lease_blocks / 12 + 1);
    const page = await signIn('charterer');
    await act(page, 'New trade', { ...trade('shipowner', index), index, month: `${year}-05`, own: '110,000' }, 'Open');
    const row = card(page, 'Positions').getByRole('row').filter({ hasText: index });
    await see(row, `curve of ${date}`);
    assert.doesNotMatch(await row.innerText(), /[+-]\$|marks/);
    await post(45_000);
    await see(row, '+$13,500.00');
    const curve = card(page, 'Forward curves').getByRole('img', { name: `The curve of ${index}` });
    await curve.locator('title', { hasText: `${year}-05: $25.00` }).waitFor({ state: 'attached' });
    assert.equal(await curve.locator('circle').count(), 12);
    assert.equal(await card(page, 'Result over time').locator('circle').count(), 30);
    await look(page, 'curves');

    const [saved] = await Promise.all([page.waitForEvent('download'), press(card(page, 'Positions'), 'CSV')]);
    assert.match(await readFile(await saved.path(), 'utf8'), new RegExp(`${index},publisher,tonne,${year}-05,,,1,30,24.55,0,,30,25.00,curve,`));
    await page.getByLabel('Rows').selectOption('counterparty');
    await see(card(page, 'Positions').getByRole('row'), 'shipowner');
    await page.getByLabel('As of').fill('2020-01-31');
    await see(card(page, 'Positions'), 'No open forwards.');
    await openContract(page, index);
    await see(page.locator('.tiles'), '+$13,500.00');
    await see(page.locator('.tiles'), 'at the curve');
    await page.close();
  });

  await step('every column of the positions fits a screen of 1280 pixels', async () => {
    const page = await signIn('charterer');
    await page.setViewportSize({ width: 1280, height: 800 });
    await see(card(page, 'Positions'), '79%');
    await look(page, 'positions');
    assert.equal(await card(page, 'Positions').locator('.scroll').evaluate((box) => box.scrollWidth - box.clientWidth), 0);
    await page.close();
  });

  await step("a new trade shows its price and the index, needs a tick for a slip, and ignores the browser's clock", async () => {
    const [index, reference] = [`LOW-${run}`, `slip-${run}`];
    const page = await signIn('charterer');
    await page.clock.setSystemTime(Date.now() - 30 * 86_400_000);
    await press(page, 'New trade');
    await fill(page, { ...trade('miller', reference), index, price: '0' });
    await press(page, 'Open');
    await see(page.locator('dialog'), 'its price is 0');
    await fill(page, { meant: true, price: '2.19' });
    await press(page, 'Quote');
    for (const shown of ['at $2.19 a tonne', '$21.90 a tonne']) await see(page.locator('dialog'), shown);
    await insist(page, 'Open', 'far from the market');
    await see(miller.getByRole('row', { name: reference }), 'far from the market');
    const { terms } = await api(nodeOf.miller, 'GetContract', { party: 'miller', id: reference });
    const { height } = await api(nodeOf.miller, 'GetCutOff', { month });
    assert.ok(Math.abs(terms.forward.cut_off - height) < 1000, `${terms.forward.cut_off} is not near ${height}`);
  });

  await step('a portfolio is opened, approved with a limit, traded, shown and settled', async () => {
    const [index, reference] = [`NET-${run}`, `P-${run}`];
    const date = new Date().toISOString().slice(0, 10);
    await execute('miller', index, { post_curve: { date, prices: [{ index, month, price: 2_000_000, unit: 'DAY' }] } });
    const [page, other] = [await signIn('charterer'), await signIn('shipowner')];
    // A curve counts after a sixth of a day, so the form is given a shorter one.
    await page.route('**/DraftPortfolio', (route) => route.continue({ postData: JSON.stringify({ ...route.request().postDataJSON(), day_blocks: 60 }) }));
    const sealed = (await api(nodeOf.miller, 'GetNode', {})).height;
    await until('the curve counts', async () => (await api(nodeOf.charterer, 'GetNode', {})).height - sealed > 10);
    const approve = async (fields) => {
      await press(other.getByRole('row', { name: reference }), 'Approve');
      await fill(other, fields);
    };
    await press(page, 'New portfolio');
    await fill(page, { peer: 'shipowner', publisher: 'miller', indexes: `${index}:day:20%`, limit: '500,000', reference });
    await press(page, 'Open');
    for (const shown of ['a year on both stakes', 'safely be off for less than']) await see(page.locator('dialog'), shown);
    await insist(page, 'Open', 'its day is 60 blocks');
    await approve({ limit: '400,000' });
    await see(other.locator('dialog'), 'on a margin of 20.00%');
    await insist(other, 'Approve', 'its day is 60 blocks');

    await openContract(page, reference);
    await see(page, 'No position.');
    await act(page, 'Trade', { side: 'buy', index, month, lots: '30', price: '19,900', trade: 'T1' });
    await see(other, `You sell 30 lots of ${index} for ${month} at $19,900.00 a day (T1)`);
    await approve({});
    await submit(other, 'Approve');
    for (const shown of ['+$3,000.00', '$120,000.00']) await see(page.locator('.tiles'), shown);
    await act(page, 'Change limit', { limit: '450,000' });
    await see(page.locator('.tiles'), '$450,000.00');
    await look(page, 'portfolio');
    await see(card(other, 'Positions').getByRole('row').filter({ hasText: index }), '-$3,000.00');
    await look(other, 'portfolio-positions');

    await act(page, 'Settle');
    await see(other, 'Settle, with -$3,000.00 for you');
    await approve({});
    await submit(other, 'Approve');
    await see(page, 'Paid to you');
    await see(page.locator('.tiles'), '+$3,000.00');
  });

  await marginCall();
});
