# audit-5: the totals left out the reserve of a lease that was being recovered

**Found by** a model that tested the code for 0.6.0.

**How it showed.** After a hand-off with the hub away, `money` listed $153.95 that was in none of its totals. It also said that the stake in the pot
came on top of totals that had it.

**Cause.** Once a lease had a verdict, `Exposure` counted only its principal, while the list counted all that its proxies pay.

**Fix.** The rest of what they pay counts as `reserved`, and the sentence is gone. Neither costs anything.

**Test.** `ReportsTest.theReserveOfALeaseThatIsBeingRecoveredStaysInTheTotals`.
