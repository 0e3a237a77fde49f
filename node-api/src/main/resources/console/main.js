// The shell: who is signed in, which view is shown, and how the node is.

import { forgetToken, hasToken, list, nodeStatus, useToken } from './api.js';
import { caller } from './caller.js';
import { contractView } from './contract.js';
import { deskView } from './desk.js';
import { html, show } from './dom.js';
import { clock, count, words } from './format.js';
import { turnTo } from './forms.js';
import { hubView } from './hub.js';
import { leaseView } from './leases.js';
import { ledgerView } from './ledger.js';
import { moneyView } from './money.js';
import { clearNotices } from './notices.js';
import { abandonOrders, resumeOrders } from './orders.js';
import { repeat } from './panels.js';
import { proposalsView } from './proposals.js';
import { vitalsView } from './vitals.js';
import { address, button, note, warning } from './widgets.js';

const MOST_PARTIES = 1000;
const MOST_LAG_MS = 5000;
const MOST_LAG_BLOCKS = 3;
const VIEWS = {
  desk: { tab: 'Desk', draw: deskView },
  hub: { tab: 'Hub', draw: hubView },
  money: { tab: 'Money', draw: moneyView },
  proposals: { tab: 'Proposals', draw: proposalsView },
  ledger: { tab: 'Ledger', draw: ledgerView },
  vitals: { tab: 'Vitals', draw: vitalsView },
  contract: { under: 'desk', draw: contractView },
  lease: { under: 'hub', draw: leaseView },
};

const part = (id) => document.getElementById(id);
const wanted = () => Object.fromEntries(new URLSearchParams(location.hash.slice(1)));

/** The parties that the token covers; null until the node has said. */
let parties = null;

function route() {
  const place = wanted();
  if (place.token) {
    // Out of the address bar and the history, where it could be seen or copied.
    abandonOrders();
    useToken(place.token);
    history.replaceState(null, '', location.pathname);
    start();
  } else if (parties) {
    draw(place);
  }
}

function draw(place) {
  const party = parties.find(({ name }) => name === place.party) ?? parties[0];
  const unknown = place.party && place.party !== party?.name;
  const home = (listing) => (listing.offer ? 'hub' : 'desk');
  const view = !party ? 'ledger' : Object.hasOwn(VIEWS, place.view) ? place.view : home(party);
  turnTo(party?.name);
  const current = VIEWS[view].under ?? view;
  show(part('tabs'),
    Object.entries(VIEWS)
      .filter(([name, { tab }]) => tab && (party || name === 'ledger'))
      .map(([name, { tab }]) =>
        html('a', { href: address(name, party?.name ?? ''), 'aria-current': name === current && 'page' }, tab)));
  const onchange = ({ target }) => {
    const next = parties[target.selectedIndex];
    location.hash = address(['desk', 'hub'].includes(current) ? home(next) : current, next.name);
  };
  const hadFocus = part('who').querySelector('select:focus');
  part('who').replaceChildren(
    party ? html('select', { 'aria-label': 'Party', onchange },
      parties.map(({ name }) => html('option', { selected: name === party.name }, name))) : '',
    html('small', {}, words(caller.role)),
    button('Sign out', () => signIn()));
  if (hadFocus) part('who').querySelector('select')?.focus();
  document.title = `${party?.name ?? 'Ledger'} · Keelrow`;
  part('view').replaceChildren(...(unknown
    ? [html('section', { class: 'full' }, warning(`This token covers no party called ${place.party} on this node. Choose a party or a view above.`))]
    : VIEWS[view].draw(party?.name, place)));
}

/** Dims the whole view for as long as there is a reason. */
function doubt(reason) {
  show(part('doubt'), reason && warning(`What is shown may be out of date: ${reason}.`));
  part('view').classList.toggle('stale', Boolean(reason));
}

function clear(...content) {
  parties = null;
  turnTo(undefined);
  clearNotices();
  doubt('');
  ['tabs', 'health', 'who'].forEach((id) => part(id).replaceChildren());
  part('view').replaceChildren(...content);
}

function signIn(problem) {
  forgetToken();
  const unfinished = abandonOrders();
  const token = html('input', { type: 'password', required: true, autocomplete: 'off' });
  const onsubmit = (event) => {
    event.preventDefault();
    useToken(token.value.trim());
    start();
  };
  clear(html('section', { class: 'sign-in' },
    html('form', { onsubmit },
      html('h2', {}, 'Sign in'),
      note('Use a token from "keelrow token create", or the one in operator.token. This tab keeps it until it closes.'),
      html('label', {}, html('span', {}, 'Token'), token),
      problem && warning(problem),
      problem && unfinished.map((name) => warning(`${name} may still happen, so look before you enter it again.`)),
      html('button', { class: 'primary' }, 'Sign in'))));
  token.focus();
}

function start() {
  clear(note('Waiting for the node…'));
  const health = html('span');
  part('health').append(health);
  const say = (tone, text) => show(health, html('span', { class: `dot ${tone}` }), text);
  const lost = (reason) => {
    say('bad', reason);
    if (health.isConnected) doubt(reason);
  };
  repeat(health, async () => {
    try {
      const node = await nodeStatus();
      if (!health.isConnected) return false;
      // Pending commands outlast a reload, but a form and bad news would not.
      if (node.needsReload && !document.querySelector('dialog[open], .notice.bad')) location.reload();
      const behind = node.ledger_lag_ms > Math.max(MOST_LAG_MS, MOST_LAG_BLOCKS * node.params.block_ms);
      doubt(!node.ready ? `the node is not ready (${node.waiting_for})` : behind && 'the node is behind the ledger');
      clock.height = Number(node.height);
      clock.blockMs = node.params.block_ms;
      clock.leaseBlocks = node.params.lease_blocks;
      caller.role = node.caller.role;
      const state = node.waiting_for || `${node.keepers_in_step} of ${node.keepers} keepers`;
      const warnings = node.problems.filter(({ kind }) => kind === 'warning').map(({ cause }) => ` · ${words(cause)}`);
      const tone = !node.ready ? 'bad' : node.keepers_in_step < node.keepers || warnings.length > 0 ? 'warn' : 'good';
      say(tone, `${node.name} · block ${count(node.height)} · ${state}${warnings.join('')}`);
      if (caller.role === 'MONITOR') {
        signIn("A monitor's token is only for the node's metrics. The console needs a read-only token at least.");
        return false;
      }
      if (!parties) {
        const { entries } = await list('ListParties', 'parties', { hosted_only: true }, MOST_PARTIES);
        if (!health.isConnected) return false;
        parties = entries;
        route();
        resumeOrders();
      }
      return true;
    } catch (error) {
      if (error.code === 'UNAUTHENTICATED' && health.isConnected) signIn(error.message);
      else lost(error.message);
      return false;
    }
  }, () => lost('the node does not answer'));
}

addEventListener('hashchange', route);
if (wanted().token) route();
else if (hasToken()) start();
else signIn();
