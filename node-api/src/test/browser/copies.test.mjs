// Which copy of a node the console calls. Run it with: node --test node-api/src/test/browser/copies.test.mjs

import assert from 'node:assert/strict';
import { readFile } from 'node:fs/promises';
import { test } from 'node:test';

const STANDBY = 'https://standby.example';
const source = await readFile(new URL('../../main/resources/console/api.js', import.meta.url), 'utf8');

globalThis.sessionStorage = { getItem: () => 'secret' };

/** Where the next call goes, once the serving copy's address has given this answer. */
async function nextCallAfter(name, answer, code) {
  // Each case needs the module afresh, since it remembers the copies.
  const api = await import(`data:text/javascript,${encodeURIComponent(`${source}// ${name}`)}`);
  let called;
  const serve = async (url) => {
    called = url;
    return Response.json({ epoch: '1', standby_api: STANDBY });
  };
  globalThis.fetch = serve;
  await api.nodeStatus();
  globalThis.fetch = async () => answer;
  await assert.rejects(api.nodeStatus(), { code });
  globalThis.fetch = serve;
  await api.nodeStatus();
  return called;
}

for (const [name, answer] of [
  ['a page with 502', new Response('<html>Bad Gateway</html>', { status: 502 })],
  ['JSON of its own with 503', Response.json({ code: 503, message: 'no upstream' }, { status: 503 })],
  ['nothing with 200', new Response('')],
]) {
  test(`it turns to the standby if a proxy answers ${name}`, async () => {
    assert.ok((await nextCallAfter(name, answer, 'UNREACHABLE')).startsWith(STANDBY));
  });
}

test("it stays after a node's own refusal", async () => {
  const refusal = Response.json({ code: 'FORBIDDEN', detail: 'no' }, { status: 403 });
  assert.ok((await nextCallAfter('refusal', refusal, 'FORBIDDEN')).startsWith('/'));
});
