# screen-6: a proposal outlived the ask that it would approve

**Found by** a model that used the console of 0.9.0 in a browser.

**How it showed.** It said "Ends in 23 h" with 15 s left.

**Cause.** `expires_at` was the proposal's own day.

**Fix.** It is the earlier of that and the ask's expiry, so the command line shows it too.

**Test.** The browser check's `takeover.mjs`.

**Cost.** None.
