// What the node has measured: its problems, a party's slow requests, and a hub's idle money and refusals.

import { nodeStatus, shared } from './api.js';
import { html } from './dom.js';
import { count, dollars } from './format.js';
import { panel } from './panels.js';
import { meter, table } from './widgets.js';

const ROWS_SHOWN = 50;

/** A younger ping is merely on its way. */
const SILENT_MS = 2000;

const wrap = (text) => html('span', { class: 'wrap' }, text);

export function vitalsView(party) {
  const rows = (title, width, field, columns, ifEmpty) =>
    panel({ title, width, content: async () => table((await shared('GetVitals', { party }))[field].slice(0, ROWS_SHOWN), columns, ifEmpty) });
  return [
    panel({
      title: "The node's problems",
      content: async () => table((await nodeStatus()).problems, {
        Cause: (row) => row.cause,
        Kind: (row) => row.kind,
        'The node': (row) => wrap(row.detail),
      }, 'It has none.'),
    }),
    rows('Capital, with the most idle money first', 'half', 'channels', {
      With: (row) => [row.peer.name, html('small', {},
        row.silent_ms < SILENT_MS ? `channel ${row.channel}` : `silent for ${count(Math.round(row.silent_ms / 1000))} s`)],
      '>Yours': (row) => dollars(row.all),
      Earning: (row) => meter(row.earning_ppm / 1e6, `${(row.earning_ppm / 1e4).toFixed(1)}%`),
    }, 'It lends in no channel.'),
    rows('Refused opens', 'half', 'refused_opens', {
      Because: (row) => [wrap(row.reason), html('small', {}, row.code)],
      '>Opens': (row) => count(row.count),
    }, 'None since the node started.'),
    rows('Slow requests', undefined, 'slow_requests', {
      Request: (row) => [row.command, html('small', {}, row.request_id)],
      Began: (row) => new Date(Number(row.began_ms)).toLocaleString(),
      '>Took': (row) => `${count(row.took_ms)} ms`,
      'Waiting for': (row) => wrap(row.waited_for),
    }, 'No recent request has taken over a second.'),
  ];
}
