// Keeps the parts of a page up to date, each at a pace that the node can bear.

import { html, show } from './dom.js';
import { note, warning } from './widgets.js';

const PAUSE_MS = 1000;

/** A report over a large book is slow, so a panel rests this many times as long as it took. */
const REST = 5;

/** Runs `work` again and again for as long as the element is on the page and the tab is seen. */
export function repeat(element, work) {
  let timer;
  let latest = 0;
  async function run() {
    clearTimeout(timer);
    const turn = ++latest;
    const began = performance.now();
    const isLatest = () => turn === latest;
    if (!document.hidden || turn === 1) await work(run, isLatest);
    if (isLatest() && element.isConnected) {
      timer = setTimeout(run, Math.max(PAUSE_MS, REST * (performance.now() - began)));
    }
  }
  run();
}

/**
 * A card whose content is `await content(refresh)`.
 * If the node cannot answer, the last content stays, dimmed, under the reason.
 */
export function panel({ title, tools, width = 'full', content }) {
  const problem = html('div');
  const body = html('div', { class: 'body' }, note('Loading…'));
  const heading = title && html('div', { class: 'heading' }, html('h2', {}, title), tools);
  const card = html('section', { class: width, 'aria-label': title }, heading, problem, body);
  repeat(card, async (refresh, isLatest) => {
    try {
      const drawn = await content(refresh);
      if (!isLatest()) return;
      show(body, drawn);
      show(problem);
      body.classList.remove('stale');
    } catch (error) {
      show(problem, warning(error.message));
      body.classList.add('stale');
    }
  });
  return card;
}
