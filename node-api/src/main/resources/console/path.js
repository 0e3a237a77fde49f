// A lease, drawn: its parties, the proxy on each hop, its term, and its hand-off to the ledger.

import { shared } from './api.js';
import { html, svg } from './dom.js';
import { clock, count, dollars, percent, words } from './format.js';
import { panel } from './panels.js';
import { badge, facts, note } from './widgets.js';

const LEAST_WIDTH = 1200;
const HOP_WIDTH = 240;
const MARGIN = 90;
const PROXY_WIDTH = 168;
const LONGEST_NAME = 22;
const Y = { path: 72, ledger: 176, term: 256, end: 288 };

const text = (x, y, kind, content) => svg('text', { x, y, class: kind }, content);
const totalOf = (lease) => BigInt(lease.stakes.first) + BigInt(lease.stakes.second);

/** `leaseId` gives the lease to draw, or nothing. */
export const pathPanel = (party, leaseId, ifNone = 'No lease holds money for this contract.') =>
  panel({
    title: 'Path',
    async content() {
      const id = await leaseId();
      if (!id) return note(ifNone);
      const lease = await shared('GetLease', { party, id });
      return [drawPath(lease), drawFacts(lease)];
    },
  });

function drawFacts(lease) {
  return facts(
    ['Lease', [badge(lease.stage), lease.verdict !== 'NO_VERDICT' && badge(lease.verdict), lease.reason]],
    ['Id', html('code', {}, lease.id)],
    ['Contract', html('code', {}, lease.contract)],
    lease.locked !== '0' &&
      ['Your money in it', dollars(lease.locked) + (lease.back_by === '0' ? '' : `, free at the latest ${clock.when(lease.back_by)}`)],
    lease.stage === 'ACTIVE' && lease.mandated_until !== '0' && ['Mandates end', clock.when(lease.mandated_until)],
    lease.waiting_for && ['It waits for', lease.waiting_for],
    lease.dispute &&
      ['Dispute', `${words(lease.dispute.kind)}, sent by ${lease.dispute.sender.name}; its window ends ${clock.when(lease.dispute.end)}`]);
}

function drawPath(lease) {
  const hops = lease.channels.length;
  const width = Math.max(LEAST_WIDTH, 2 * MARGIN + hops * HOP_WIDTH);
  const at = (place) => MARGIN + (place * (width - 2 * MARGIN)) / hops;
  const label = `The path: ${lease.path.map((each) => each.name).join(', ')}`;
  return svg('svg', { class: 'path', viewBox: `0 0 ${width} ${Y.end}`, role: 'img', 'aria-label': label },
    svg('line', { class: 'wire', x1: at(0), x2: at(hops), y1: Y.path, y2: Y.path }),
    drawLedger(lease, at, width),
    lease.channels.map((_, hop) => drawProxy(lease, hop, at(hop + 0.5))),
    lease.path.map((_, place) => drawParty(lease, place, at(place))),
    drawTerm(lease, MARGIN / 3, width - MARGIN / 3));
}

function drawParty(lease, place, x) {
  const { name } = lease.path[place];
  const isHub = place > 0 && place < lease.path.length - 1;
  const rate = lease.rates_ppm[place - 1];
  const earned = lease.interest[place - 1];
  const own = place === lease.position;
  return svg('g', { class: `party ${isHub ? 'hub' : 'end'} ${own ? 'own' : ''}` },
    svg('title', {}, name),
    svg('circle', { cx: x, cy: Y.path, r: 22 }),
    text(x, Y.path + 4, 'role', own ? 'you' : isHub ? 'hub' : 'end'),
    text(x, 26, 'name', name.length > LONGEST_NAME ? `${name.slice(0, LONGEST_NAME)}…` : name),
    isHub
      ? [rate && text(x, 126, '', `lends at ${percent(rate)}`), earned && text(x, 143, 'quiet', `earned ${dollars(earned)}`)]
      : text(x, 126, '', `stakes ${dollars(place === 0 ? lease.stakes.first : lease.stakes.second)}`));
}

/** A party holds the proxies on its own hops. It knows of the others only from the lease's terms. */
function drawProxy(lease, hop, x) {
  const isOwnHop = hop === lease.position || hop === lease.position - 1;
  const held = isOwnHop && (hop === lease.position ? lease.right : lease.left);
  const drawn = lease.pot?.hop === hop;
  const decided = lease.verdict !== 'NO_VERDICT';
  const [kind, state] = drawn ? ['drawn', 'handed off']
    : held ? ['held', held.stub ? 'interest only' : decided ? 'being repaid' : 'proxy']
    : !decided && lease.term === 0 ? ['gone', 'being installed']
    : isOwnHop ? ['gone', 'removed']
    : decided ? ['gone', 'not needed'] : ['', 'proxy'];
  return svg('g', { class: `proxy ${kind}` },
    svg('rect', { x: x - PROXY_WIDTH / 2, y: Y.path - 26, width: PROXY_WIDTH, height: 52, rx: 8 }),
    text(x, Y.path - 6, 'quiet', `${state} · channel ${lease.channels[hop]}`),
    text(x, Y.path + 14, 'sum', dollars(held?.stub ? BigInt(held.funded) - BigInt(held.paid) : totalOf(lease))));
}

function drawLedger(lease, at, width) {
  const { pot } = lease;
  const x = pot && at(pot.hop + 0.5);
  const caption = !pot ? 'Ledger: it holds nothing for this lease unless it is handed off'
    : pot.paid ? `Ledger: the pot has paid ${dollars(pot.paid.first)} and ${dollars(pot.paid.second)}`
    : `Ledger: a pot of ${dollars(totalOf(lease))}, handed off in block ${count(pot.height)}`;
  return svg('g', { class: pot ? 'ledger pot' : 'ledger' },
    svg('rect', { x: MARGIN / 3, y: Y.ledger, width: width - (2 * MARGIN) / 3, height: 38, rx: 8 }),
    text(width / 2, Y.ledger + 24, '', caption),
    pot && svg('path', { class: 'arrow', d: `M${x} ${Y.path + 26}V${Y.ledger - 2}m-7 -9l7 9l7 -9` }));
}

function drawTerm(lease, left, right) {
  if (lease.term === 0) {
    return text(left, Y.term, 'start', `Not armed. It is refunded unless all have signed by block ${count(lease.arm_by)}.`);
  }
  const now = lease.pot ? lease.pot.height : clock.height;
  const share = Math.max(0, Math.min(1, (now - lease.from) / (lease.deadline - lease.from)));
  const stopped = lease.pot || lease.verdict !== 'NO_VERDICT';
  const bar = (kind, part) =>
    svg('rect', { class: kind, x: left, y: Y.term, width: part * (right - left), height: 10, rx: 5 });
  return svg('g', { class: stopped ? 'term stopped' : 'term' },
    text(left, Y.term - 10, 'start', `Term ${lease.term}, from block ${count(lease.from)}`),
    text(right, Y.term - 10, 'finish',
      stopped ? `Its deadline was block ${count(lease.deadline)}` : `Deadline ${clock.when(lease.deadline)}: renewed or handed off by then`),
    bar('track', 1),
    bar('elapsed', share));
}
