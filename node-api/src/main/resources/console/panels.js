// Keeps the parts of a page up to date, each at a pace that the node can bear.

import { html, show } from './dom.js';
import { note, warning } from './widgets.js';

const PAUSE_MS = 1000;

/** A report over a large book is slow, so a panel rests this many times as long as it took. */
const REST = 5;

/** An answer is overdue after this long, or after twice as long as it usually takes. */
const OVERDUE_MS = 3000;

/**
 * Runs `work` again and again for as long as the element is on the page and the tab is seen.
 * It returns whether the node answered. `onOverdue` is called when a run takes unusually long.
 */
export function repeat(element, work, onOverdue) {
  let timer;
  let latest = 0;
  let took = [];
  // The quicker of the last two runs, so that one stall is not followed by a long rest.
  const usual = () => (took.length < 2 ? 0 : Math.min(...took));
  async function run() {
    clearTimeout(timer);
    const turn = ++latest;
    const isLatest = () => turn === latest;
    if (!document.hidden || turn === 1) {
      const began = performance.now();
      const late = setTimeout(() => isLatest() && onOverdue(), Math.max(OVERDUE_MS, 2 * usual()));
      const answered = await work(run, isLatest);
      clearTimeout(late);
      if (answered) took = [...took.slice(-1), performance.now() - began];
    }
    if (isLatest() && element.isConnected) timer = setTimeout(run, Math.max(PAUSE_MS, REST * usual()));
  }
  run();
}

/**
 * A card whose content is `await content(refresh)`.
 * If the node cannot answer, or is late, the last content stays, dimmed, under the reason.
 */
export function panel({ title, tools, width = 'full', content }) {
  const problem = html('div');
  const body = html('div', { class: 'body' }, note('Loading…'));
  let loaded = false;
  const heading = title && html('div', { class: 'heading' }, html('h2', {}, title), tools);
  const card = html('section', { class: width, 'aria-label': title }, heading, problem, body);
  const dim = (reason) => {
    show(problem, warning(reason));
    body.classList.add('stale');
  };
  repeat(card, async (refresh, isLatest) => {
    try {
      const drawn = await content(refresh);
      if (!isLatest()) return false;
      show(body, drawn);
      loaded = true;
      show(problem);
      body.classList.remove('stale');
      return true;
    } catch (error) {
      if (!loaded) show(body);
      dim(error.message);
      return false;
    }
  }, () => dim('The node is slow to answer, so this may be out of date.'));
  return card;
}
