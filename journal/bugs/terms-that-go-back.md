# Renewal events that go back a term

**Found by** a model that tested 0.7.0 under load (tape lead 1). It saw this 18 times, with the money right.

**How it showed.** A first end's `LEASE_RENEWED` events gave the terms 1, 2 and 1. The manual said that each term ran until the next one began, which counts
some blocks twice.

**Cause.** A first end that stalls in a renewal completes it, and then gets its hub's extension of the term before. That has the later deadline, so it
ranks higher. The events are true: the lease did go back to term 1, and the next renewal works out `accrued` from it.

**Fix.** The fault was the recipe's. It now says which terms to strike out, as a step that a program can follow.

**Test.** `TornRenewalsTest.theEventsAddUpToWhatHasAccruedThoughAnExtensionOvertakesARenewal` makes those three events, and follows the recipe to the
millionth of a cent. No code changed.

**What was not taken.** The node could report the extension as term 2 with a later deadline, so that numbers only rise. But that is a term which nobody
signed, and two terms at one price may differ by a cent of rounding. The sum would then no longer be `accrued` exactly.
