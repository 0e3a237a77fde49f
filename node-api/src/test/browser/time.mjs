// Times how long each view takes to fill, on a node's address as `keelrow demo --keep` prints it.
// journal/figures-of-0.8.0.md says how to run it.

import { execFileSync } from 'node:child_process';
import { createRequire } from 'node:module';

const { chromium } = createRequire(import.meta.url)('playwright-core');
const [address, party, ...views] = process.argv.slice(2);
const LOADS = 5;

const browser = await chromium.launch({
  executablePath: process.env.CHROMIUM ?? execFileSync('which', ['chromium'], { encoding: 'utf8' }).trim(),
  args: ['--disable-gpu', '--disable-quic', '--disable-background-networking', '--disable-component-update'],
});
const page = await browser.newPage({ viewport: { width: 1400, height: 900 } });
await page.goto(address);
await page.getByLabel('Party').waitFor();
for (const view of views) {
  await page.evaluate((place) => (location.hash = place), `view=${view}&party=${party}`);
  const took = [];
  while (took.length < LOADS) {
    await page.reload();
    const filled = await page.waitForFunction(() =>
      document.querySelector('section') && !document.body.textContent.includes('Loading…') && performance.now());
    took.push(Math.round(await filled.jsonValue()));
  }
  console.log(`${party} ${view}: ${took.join(', ')} ms`);
}
await browser.close();
