// The notices in the corner of the page.

import { html } from './dom.js';
import { button } from './widgets.js';

const NOTICE_MS = { good: 5000, plain: 60_000, warn: 60_000 };

export const clearNotices = () => document.getElementById('notices').replaceChildren();

export function lastingNotice(tone, text) {
  const box = html('div', { class: `notice ${tone}` }, html('span', {}, text), button('Close', () => box.remove()));
  document.getElementById('notices').append(box);
  return box;
}

/** Bad news stays until it is closed. Good news makes way for the next, unless it `wasAwaited`. */
export function notice(tone, text, wasAwaited = false) {
  if (tone === 'good') document.querySelector('.notice.good:not(.awaited)')?.remove();
  const box = lastingNotice(tone, text);
  box.classList.toggle('awaited', wasAwaited);
  if (tone in NOTICE_MS) setTimeout(() => box.remove(), NOTICE_MS[wasAwaited ? 'plain' : tone]);
}

export const complain = (error) => notice('bad', error.message);
