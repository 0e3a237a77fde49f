# screen-10: a margin call offered buttons that could only fail

**Found by** a model that used the console of 0.9.0 in a browser.

**How it showed.** With too low a limit, Approve and Top up were offered and failed, and Top up showed no amount. Both Trade and Top up were offered while the portfolio was closing.

**Cause.** The forms did not look at the margin.

**Fix.** One function works out the limit that the step needs, and the call, Top up and Approve all name it. Top up shows its payment and the new stake. A closing portfolio offers no step.

**Test.** The browser check's `margin-call.mjs`.

**Cost.** None.
