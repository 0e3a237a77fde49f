# A killed first end could forget a lease that its hubs had begun

**Found by** a model, in drills that kill the traders' node under load. The audit reported a proxy that the first end did not know of. No money was lost.

**Cause.** A first end's offer left before its save ([saves in a row](../saves-in-a-row.md)). Hubs that gave it credit locked money for a lease that it then forgot.

**Fix.** The offer waits for the save, so an open through three hubs takes 15 round trips where it took 14. Hubs still pass offers on early, since the first end repeats them.

**A wrong guess.** One audit gave that finding 35 windows after the kill, so we looked for a proxy that outlasts its arm-by. We found none. With the first end gone for good, and each
other party killed at each letter, the code of 0.8.0 removes every proxy within two windows of the arm-by or of that party's return. The audit reads a party's whole
history, and said "has a proxy" also of one that was long removed. That probably explains the report. The audit still fails both, and now says which it is.

**Tests.** `ForgottenLeasesTest` has that sweep, and a first case that fails without the fix.
