// What the console's forms read and refuse. Run it with: node --test node-api/src/test/browser/format.test.mjs

import assert from 'node:assert/strict';
import { readFile } from 'node:fs/promises';
import { test } from 'node:test';

const source = await readFile(new URL('../../main/resources/console/format.js', import.meta.url));
const { readCapEdits, readCount, readDollars, readListEdits, readLots, readPercent, readPrice, readRate } = await import(`data:text/javascript;base64,${source.toString('base64')}`);

test('a percentage needs its sign, and is at most 100%', () => {
  assert.equal(readPercent('8.25%'), 82_500n);
  for (const slip of ['0.08', '825', '825%', '$8%']) assert.throws(() => readPercent(slip), Error, slip);
});

test("a hub's unusual rate must be allowed", () => {
  for (const slip of ['0.08%', '82.5%']) assert.throws(() => readRate(false)(slip), /unusual/);
  assert.equal(readRate(true)('0.08%'), 800n);
  assert.equal(readRate(false)('0%'), 0n);
});

test('an amount is not a percentage, and a count is not an amount', () => {
  assert.equal(readDollars('$1,250.50'), 125_050n);
  assert.throws(() => readDollars('8%'));
  assert.throws(() => readCount('$30'));
});

test('three digits after a point are decimals only in a price a tonne', () => {
  for (const read of [readDollars, readCount, readPrice('CONTAINER'), readPrice('HALF_DAY'), readLots('TONNE'), readLots('HALF_DAY')]) {
    for (const slip of ['50.000', '1.500']) assert.throws(() => read(slip), /too many decimals/, slip);
  }
  assert.equal(readPrice('TONNE')('10.285'), 1_028_500n);
});

test('an edited list of the trusted or of caps names only what was edited', () => {
  assert.deepEqual(readListEdits(['kept', 'gone'], 'trust', 'distrust')('kept, new'), { trust: { parties: ['new'] }, distrust: { parties: ['gone'] } });
  assert.deepEqual(readCapEdits({ kept: '100', raised: '100', gone: '100' })('kept=$1.00; raised=2; new=0'),
    { cap: { by_neighbour: { raised: 200n, new: 0n } }, uncap: { parties: ['gone'] } });
});
