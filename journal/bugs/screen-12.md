# screen-12: outcomes that came together could not be read

**Found by** a model that used the console of 0.9.0 in a browser.

**How it showed.** Of three payments that were pending over a crash, two notices lasted under 1.2 s. A trade that was pressed while the node was down did not say that nothing was sent.

**Cause.** Each piece of good news replaced the last. The call that weighs a deal passed its error on bare.

**Fix.** The outcome of a command that was pending stays for a minute, and is not replaced. A failure before sending begins with "Nothing was sent".

**Test.** The browser check's `check.mjs`.

**Cost.** None.
