// Drives Chromium through the consoles whose addresses are on the command line.

import assert from 'node:assert/strict';
import { execFileSync } from 'node:child_process';
import { createRequire } from 'node:module';
import { fileURLToPath } from 'node:url';
import { parseArgs } from 'node:util';

const { chromium } = createRequire(import.meta.url)('playwright-core');
const { values: options, positionals: consoles } = parseArgs({
  allowPositionals: true,
  options: { shots: { type: 'string' }, sources: { type: 'boolean' } },
});
assert.equal(consoles.length, 3, 'give the addresses of the three consoles, with their tokens');

const browser = await chromium.launch({
  executablePath: process.env.CHROMIUM ?? execFileSync('which', ['chromium'], { encoding: 'utf8' }).trim(),
  args: ['--disable-gpu', '--disable-quic', '--disable-background-networking', '--disable-component-update'],
});
const faults = [];
export const run = Date.now().toString(36).slice(-4);
export const month = new Date(Date.now() + 100 * 86_400_000).toISOString().slice(0, 7);

export async function api({ origin, hash }, name, query) {
  const headers = { Authorization: `Bearer ${hash.split('=')[1]}`, 'Content-Type': 'application/json' };
  const response = await fetch(`${origin}/keelrow.v1.Keelrow/${name}`, { method: 'POST', headers, body: JSON.stringify(query) });
  assert.equal(response.status, 200, name);
  return response.json();
}

export const nodeOf = {};
for (const url of consoles.map((each) => new URL(each))) {
  (await api(url, 'ListParties', { hosted_only: true })).parties.forEach(({ name }) => (nodeOf[name] = url));
}

/** Has a party make a request, which must succeed. */
export async function execute(party, id, command) {
  const result = await api(nodeOf[party], 'Execute', { party, request_id: `${id}-${run}`, ...command });
  assert.equal(result.outcome, 'DONE', JSON.stringify(result));
}

/** The origins that a page may call, besides its own. */
export const standbys = [];

export async function visit(url) {
  const page = await browser.newPage({ viewport: { width: 1400, height: 900 }, ignoreHTTPSErrors: true });
  page.on('pageerror', (error) => faults.push(error.stack));
  page.on('console', (line) => /Content.Security.Policy/i.test(line.text()) && faults.push(line.text()));
  page.on('request', (sent) => [url.origin, ...standbys].includes(new URL(sent.url()).origin) || faults.push(`fetched ${sent.url()}`));
  if (options.sources) {
    await page.route('**/console/**', (route) =>
      route.fulfill({ path: fileURLToPath(new URL(`../../main/resources${new URL(route.request().url()).pathname.replace(/\/$/, '/index.html')}`, import.meta.url)) }));
  }
  await page.goto(url.href);
  return page;
}

export async function signIn(party) {
  const page = await visit(nodeOf[party]);
  await page.getByLabel('Party', { exact: true }).selectOption(party);
  await page.waitForFunction((name) => document.title.startsWith(name), party);
  return page;
}

export const see = (within, text) => within.getByText(text).first().waitFor();
export const press = (within, name) => within.getByRole('button', { name, exact: true }).first().click();
export const follow = (within, name) => within.getByRole('link', { name, exact: true }).first().click();
export const card = (page, name) => page.getByRole('region', { name });

export async function fill(page, fields) {
  for (const [name, value] of Object.entries(fields)) {
    const field = page.locator(`dialog [name=${name}]`);
    await (value === true ? field.check() : await field.evaluate((each) => each.tagName === 'SELECT') ? field.selectOption(value) : field.fill(value));
  }
}

export async function submit(page, verb) {
  await press(page.locator('dialog'), verb);
  await page.locator('dialog').waitFor({ state: 'detached' }).catch(async () =>
    assert.fail(await page.locator('dialog').innerText()));
}

export async function act(within, name, fields = {}, verb = name) {
  const page = within.page?.() ?? within;
  await press(within, name);
  await fill(page, fields);
  await submit(page, verb);
}

/** A form that the node doubts stays open, however often it is sent, until its box is ticked. */
export async function insist(page, verb, doubt) {
  const box = page.locator('dialog');
  for (const _ of [1, 2]) {
    await Promise.all([page.waitForResponse('**/GetDoubts'), press(box, verb)]);
    await see(box, new RegExp(`Nothing was sent, since .*${doubt}`));
  }
  await fill(page, { meant: true });
  await submit(page, verb);
}

export const closeNotices = (page) => page.locator('.notice button').evaluateAll((all) => all.forEach((each) => each.click()));

export async function look(page, name, fullPage = true) {
  await page.getByText('Loading…').first().waitFor({ state: 'detached' });
  assert.equal(await page.locator('.stale').count(), 0, `${name}: ${await page.locator('.warning').allInnerTexts()}`);
  assert.doesNotMatch(await page.locator('main').innerText(), /undefined|NaN|\[object/, name);
  const broken = await page.locator('.tiles b').evaluateAll((all) =>
    all.filter((each) => each.offsetHeight > 1.5 * parseFloat(getComputedStyle(each).lineHeight)).map((each) => each.textContent));
  assert.deepEqual(broken, [], `${name}: a figure runs over two lines`);
  if (options.shots) {
    await page.evaluate(() => document.querySelector('.notice.good')?.remove());
    await page.screenshot({ path: `${options.shots}/${name}.png`, fullPage });
  }
}

/** Holds back a page's calls of this name, until the function that it returns is called. */
export async function hold(page, name) {
  let release;
  const released = new Promise((resolve) => (release = resolve));
  await page.route(`**/keelrow.v1.Keelrow/${name}`, (route) => released.then(() => route.continue()).catch(() => {}));
  return release;
}

/** Gives the first result of `find` that is not empty. */
export async function until(what, find, limitMs = 30_000) {
  for (const end = Date.now() + limitMs; Date.now() < end; await new Promise((resolve) => setTimeout(resolve, 100))) {
    const found = await find();
    if (found) return found;
  }
  return assert.fail(`Gave up waiting until ${what}`);
}

/** Waits for a party's first event after a cursor that is of this kind, or passes this test. */
const eventAfter = (party, after, kind) => until(`${party} has ${kind} after event ${after}`, async () => {
  const { events = [] } = await api(nodeOf[party], 'ListEvents', { party, after, page_size: 1000 });
  return events.find(typeof kind === 'function' ? kind : (event) => event.kind === kind);
});

export const lastEvent = async (party) => (await api(nodeOf[party], 'GetSummary', { party })).last_event;

/** Renewals push an event out of the latest ten within seconds, so the panel is held at this one. */
export async function seeEvent(page, party, after, kind, text) {
  const { number } = await eventAfter(party, after, kind);
  const held = (route) => route.continue({ postData: JSON.stringify({ ...route.request().postDataJSON(), after: number - 1 }) }).catch(() => {});
  await page.route('**/keelrow.v1.Keelrow/ListEvents', held);
  await see(card(page, 'Latest events'), text);
  await page.unroute('**/keelrow.v1.Keelrow/ListEvents', held);
}

export async function step(name, work) {
  await work();
  console.log(`ok  ${name}`);
}

export const trade = (peer, reference) => ({
  side: 'buy', peer, index: 'IRON-ORE-DEMO', publisher: 'publisher', month,
  lots: '30', unit: 'tonne', price: '24.55', own: '100,000', reference,
});

export async function openContract(page, reference, typed = reference) {
  await follow(page, 'Desk');
  await page.getByRole('searchbox').fill(typed);
  await page.keyboard.press('Enter');
  await page.waitForURL(/search=/);
  await follow(card(page, 'Contracts'), reference);
}

/** Runs a check's steps, and then fails if any page misbehaved. */
export async function check(steps) {
  try {
    await steps();
    assert.deepEqual(faults, []);
    console.log('No script error, policy violation or outside request.');
  } catch (error) {
    for (const page of browser.contexts().flatMap((each) => each.pages())) {
      console.error(await page.title(), await page.locator('#health, h1, dialog, .notice, .warning').allInnerTexts());
    }
    throw error;
  } finally {
    faults.forEach((fault) => console.error(fault));
    await browser.close();
  }
}
