// The node's public API, as JSON. The console uses nothing else.

const TOKEN = 'keelrow.token';
const TIME_LIMIT_MS = 45_000;
const SHARED_FOR_MS = 500;
const STATUS_LIMIT_MS = 3000;

export class ApiError extends Error {
  constructor(code, detail) {
    super(`${code}: ${detail}`);
    this.code = code;
    this.detail = detail;
  }
}

// Session storage lasts as long as the tab, and no other origin can read it.
export const hasToken = () => sessionStorage.getItem(TOKEN) !== null;
export const useToken = (secret) => sessionStorage.setItem(TOKEN, secret);
export const forgetToken = () => sessionStorage.removeItem(TOKEN);

// A node with a standby has two origins. The first is the one that is taken to serve.
const copies = [''];
const giveUpOn = (copy) => copies[0] === copy && copies.reverse();

/** Calls to a copy that has gone silent would hang, so each copy has a way to end them. */
const hangUps = new Map([['', new AbortController()]]);

/** The standby when this page was loaded, which is the only one that its security policy lets it call. */
let standbyAtLoad;

async function send(path, type, { signal: limit, ...options } = {}) {
  const headers = {
    Authorization: `Bearer ${encodeURI(sessionStorage.getItem(TOKEN))}`,
    'Content-Type': 'application/json',
  };
  const [copy] = copies;
  const signal = AbortSignal.any([hangUps.get(copy).signal, limit].filter(Boolean));
  const response = await fetch(copy + path, { ...options, headers, signal }).catch(() => {
    giveUpOn(copy);
    throw new ApiError('UNREACHABLE', 'the node does not answer');
  });
  if (response.ok && response.headers.get('Content-Type')?.startsWith(type)) return response;
  // A proxy may answer by itself, with any status, and with nothing or with a page of its own.
  const { code, detail } = (await response.json().catch(() => null)) ?? {};
  const isANodes = !response.ok && typeof code === 'string' && typeof detail === 'string';
  if (!isANodes || code === 'NOT_READY') giveUpOn(copy);
  throw isANodes
    ? new ApiError(code, detail)
    : new ApiError('UNREACHABLE', `something answered with HTTP ${response.status}, but not as a node does`);
}

export const toJson = (whole) => JSON.stringify(whole, (_, value) => (typeof value === 'bigint' ? `${value}` : value));

export async function call(name, query = {}, limitMs = TIME_LIMIT_MS) {
  const body = toJson(query);
  const signal = AbortSignal.timeout(limitMs);
  return (await send(`/keelrow.v1.Keelrow/${name}`, 'application/json', { method: 'POST', body, signal })).json();
}

/**
 * Also learns of the node's other copy, and turns to that if this one does not serve.
 * `needsReload` says that the node has a standby which this page cannot call.
 */
export async function nodeStatus() {
  const [copy] = copies;
  const node = await call('GetNode', {}, copies.length > 1 ? STATUS_LIMIT_MS : TIME_LIMIT_MS);
  standbyAtLoad ??= node.standby_api;
  if (standbyAtLoad && copies.length === 1) {
    copies.push(standbyAtLoad);
    hangUps.set(standbyAtLoad, new AbortController());
  }
  if (node.epoch === '0') giveUpOn(copy);
  else copies.filter((each) => each !== copy).forEach(hangUpOn);
  return { ...node, needsReload: copy === '' && node.standby_api !== standbyAtLoad };
}

function hangUpOn(copy) {
  hangUps.get(copy).abort();
  hangUps.set(copy, new AbortController());
}

const recent = new Map();

/** A call whose answer several panels want at about the same time. */
export function shared(name, query = {}) {
  const key = name + JSON.stringify(query);
  if (!recent.has(key)) {
    const answer = call(name, query);
    const forget = () => setTimeout(() => recent.delete(key), SHARED_FOR_MS);
    answer.then(forget, forget);
    recent.set(key, answer);
  }
  return recent.get(key);
}

/** Up to `most` entries of a list, whose pages may be short or empty before it ends. */
export async function list(name, field, query, most, from = '') {
  const entries = [];
  let next = from;
  do {
    const page = await call(name, { ...query, page_size: most - entries.length, page_token: next });
    entries.push(...page[field]);
    next = page.next_page_token;
  } while (next && entries.length < most);
  return { entries, next };
}

/**
 * One try of a request that was first sent at the time `first`.
 * With no `wait_ms`, one that needs an approval is answered at once, and holds no connection.
 */
export const attempt = (request, first, isRepeat) =>
  call('Execute', { ...request, age_ms: Math.max(0, Date.now() - first) }).catch((error) =>
    // Only the refusal of a first try is certain. After any other, the command may still happen.
    !isRepeat && ['INVALID', 'UNAUTHENTICATED'].includes(error.code)
      ? { outcome: 'FAILED', code: error.code, detail: error.detail }
      : { outcome: 'PENDING', detail: error.message });

export async function statement(party) {
  return (await send(`/statement.csv?${new URLSearchParams({ party })}`, 'text/csv')).blob();
}
