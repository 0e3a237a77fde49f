// Follows each command from before it is sent until it ends, whatever becomes of its form or of the page.

import { attempt, call, toJson } from './api.js';
import { lastingNotice, notice } from './notices.js';

const KEPT = 'keelrow.orders';
const ASK_AGAIN_MS = 2000;
const STEP_PAUSE_MS = 200;

const pause = (ms) => new Promise((resume) => setTimeout(resume, ms));

/** How a request ends when its own party takes it back, which is no bad news. */
const WITHDRAWN = 'withdrawn by this end';
const APPROVED_IN_VAIN = 'It is approved, but it failed';

/** What has not ended. An order is one form's commands, which are sent in turn. A reload keeps them. */
let orders = JSON.parse(sessionStorage.getItem(KEPT) ?? '[]');
const reloaded = [...orders];

function keep(next) {
  sessionStorage.setItem(KEPT, toJson(next));
  orders = next;
}

const nameOf = ({ party, title }) => `${party} · ${title}`;

/** Stops following every order, for a sign-out, and gives their names. */
export function abandonOrders() {
  const names = orders.map(nameOf);
  reloaded.length = 0;
  keep([]);
  return names;
}

export const resumeOrders = () => reloaded.splice(0).forEach((order) => follow(order, true).catch((error) => tell(order, error)));

const tell = (order, error) => notice('bad', `${nameOf(order)}: ${error.message}`);

/** An approval ends as the step does that it lets happen. Most take a moment, so it first waits for that. */
async function stepOf(party, { contract, ask }) {
  for (const end = Date.now() + ASK_AGAIN_MS; ; await pause(STEP_PAUSE_MS)) {
    const result = await call('GetAskOutcome', { party, contract, ask }).catch((error) => ({ outcome: 'PENDING', detail: error.message }));
    if (result.outcome !== 'PENDING' || Date.now() > end) return result;
  }
}

/** Ends when the order does, and throws if it failed. */
async function follow(order, wasSent, onPending = () => {}) {
  const { party, id, commands, first, done } = order;
  const caution = (state) => `${nameOf(order)} is ${state}. It may still happen, so do not enter it again.`;
  const box = lastingNotice('warn', caution('under way'));
  let remarks = '';
  let wasAwaited = wasSent;
  try {
    for (const [part, command] of commands.entries()) {
      for (let isRepeat = wasSent; ; isRepeat = true) {
        if (!orders.includes(order)) return;
        const result = await attempt({ party, request_id: `${id}/${part}`, ...command }, first, isRepeat);
        const { outcome, code, detail } = result.outcome === 'DONE' && command.decide?.approve ? await stepOf(party, command.decide) : result;
        remarks = detail;
        if (!orders.includes(order)) return;
        if (command.countersign && detail.startsWith(APPROVED_IN_VAIN)) throw new Error(detail);
        if (outcome === 'DONE') break;
        if (code === 'REJECTED' && detail === WITHDRAWN) return notice('plain', `${nameOf(order)}: ${WITHDRAWN}.`);
        if (outcome === 'FAILED') throw new Error(`${part > 0 ? 'Only its first step was done. ' : ''}${code}: ${detail}`);
        box.firstChild.textContent = caution(`pending (${detail})`);
        wasAwaited = true;
        onPending();
        await pause(ASK_AGAIN_MS);
      }
    }
    notice('good', `${nameOf(order)}: ${done}. ${remarks}`.trim(), wasAwaited);
  } finally {
    box.remove();
    keep(orders.filter((each) => each !== order));
  }
}

/** These come from the clock, a quote or the latest mark, or make no other deal, so a repeat may differ in them. */
const INCIDENTAL = ['cut_off', 'first_cut_off', 'curve_height',  'accept_rate_ppm', 'seen_version', 'ask_lifetime_ms', 'confirm'];

const essenceOf = (commands) => JSON.stringify(JSON.parse(toJson(commands)), (key, value) => (INCIDENTAL.includes(key) ? undefined : value));

/** Returns when the commands are done or pending, and throws if one fails before that. */
export function execute(party, title, commands, done = 'done') {
  if (orders.some((each) => each.party === party && essenceOf(each.commands) === essenceOf(commands))) {
    throw new Error('The same command is still under way, so this one was not sent. A notice will say how it ends.');
  }
  const order = { party, title, commands, done, id: `t${Date.now()}-${crypto.randomUUID()}`, first: Date.now() };
  keep([...orders, order]);
  return new Promise((resolve, reject) => {
    let fail = reject;
    const onPending = () => {
      fail = (error) => tell(order, error);
      resolve();
    };
    follow(order, false, onPending).then(resolve, (error) => fail(error));
  });
}
