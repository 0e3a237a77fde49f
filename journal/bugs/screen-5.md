# screen-5: a payment that waited left no trace, and its twin no flag

**Found by** a model that used the console of 0.9.0 in a browser.

**How it showed.** After a new sign-in nothing showed the payment. Entering it again made a twin, and approving both paid twice.

**Cause.** Only the tab that sent a command followed it.

**Fix.** The desk and the page on money say at their top what waits. Entering the same again needs a tick, and an approver is warned of twins.

**Test.** The browser check's `takeover.mjs`.

**Cost.** None.
