// A party's past events about one lease or contract, which take a search to find.

import { call, shared } from './api.js';
import { html } from './dom.js';
import { clock, count } from './format.js';
import { panel } from './panels.js';
import { note, table } from './widgets.js';

const READ_FOR_MS = 1000;

export const timeOf = (event) =>
  [event.time.replace('T', ' ').replace('Z', '') || clock.ago(event.height), html('small', {}, `block ${count(event.height)}${event.or_earlier ? ' or earlier' : ''}`)];

/** Reads the events that `searches` ask for, each of them once, and shows up to `most` that are of these kinds. */
export function historyPanel(party, { title, searches, kinds, most = Infinity, complete = (event) => event, columns, ifEmpty, ifFull }) {
  const found = [];
  let queries;
  async function content() {
    queries ??= (await searches()).map((each) => ({ party, after: '0', ...each }));
    const { last_event: last } = await shared('GetSummary', { party });
    const unread = () => found.length < most && queries.find(({ after }) => BigInt(after) < BigInt(last));
    for (const began = Date.now(); unread() && Date.now() - began < READ_FOR_MS;) {
      const query = unread();
      const { events, cursor } = await call('ListEvents', query);
      found.push(...await Promise.all(events.filter(({ kind }) => kinds.includes(kind)).map(complete)));
      query.after = cursor;
    }
    return [
      table(found, columns, !unread() && ifEmpty),
      unread() && note(`Still reading: ${count(unread().after)} of ${count(last)} events.`),
      found.length >= most && note(ifFull),
    ];
  }
  return panel({ title, content });
}
