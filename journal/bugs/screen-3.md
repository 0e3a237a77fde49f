# screen-3: only four of six curves were drawn

**Found by** a model that used the console of 0.9.0 in a browser.

**How it showed.** A desk that held six indexes saw four charts, and no note.

**Cause.** One limit served both the indexes that are held and the fallback to any.

**Fix.** Every index that is held is drawn. The fallback says how many it leaves out.

**Test.** The browser check's `margin-call.mjs`.

**Cost.** None.
