// A party's past events about one lease or contract, or its payments, which take a search to find.

import { call, shared } from './api.js';
import { html } from './dom.js';
import { clock, count } from './format.js';
import { panel } from './panels.js';
import { note, table } from './widgets.js';

const READ_FOR_MS = 1000;

export const timeOf = (event) =>
  [event.time.replace('T', ' ').replace('Z', '') || clock.ago(event.height), html('small', {}, `block ${count(event.height)}${event.or_earlier ? ' or earlier' : ''}`)];

/**
 * Reads the events that `searches` ask for, each of them once, and keeps those of the `kinds`, if any are given.
 * It shows the first `most`, or else the `latest` so many with the newest first.
 */
export function historyPanel(party, { title, tools, searches, kinds, most = Infinity, latest, complete = (event) => event, columns, ifEmpty, ifFull }) {
  const found = [];
  let queries;
  async function content() {
    queries ??= (await searches()).map((each) => ({ party, after: '0', ...each }));
    const { last_event: last } = await shared('GetSummary', { party });
    const unread = () => found.length < most && queries.find(({ after }) => BigInt(after) < BigInt(last));
    for (const began = Date.now(); unread() && Date.now() - began < READ_FOR_MS;) {
      const query = unread();
      const { events, cursor } = await call('ListEvents', query);
      found.push(...await Promise.all(events.filter(({ kind }) => kinds?.includes(kind) ?? true).map(complete)));
      if (latest) found.splice(0, found.length - latest);
      query.after = cursor;
    }
    return [
      table(latest ? found.toReversed() : found, columns, !unread() && ifEmpty),
      unread() && note(`Still reading: ${count(unread().after)} of ${count(last)} events.`),
      found.length >= (latest ?? most) && note(ifFull),
    ];
  }
  return panel({ title, tools, content });
}
