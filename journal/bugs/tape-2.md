# tape-2: after a restart, money stayed locked past the height that the node gave

**Found by** a model that tested 0.7.0. A trader was off while a dead hub's refund fell overdue. At height 323 it said that its stake would be back by 341,
and had it at 432.

**Cause.** `Arrears` gives a neighbour more time after a start or a sleep. `LeaseViews.backBy` had its own sum of the waits, which knew of neither.

**Fix.** The sum is now `Arrears.latestClaim`, beside the waits, and calls the functions that they call. Those read the party's `Uptime`, which is now
saved as soon as the party resumes, since reports read only what is saved. A lease whose deadline passed during the absence counts from the end of the
wait for its present term.

The new audit found two more gaps in 17,000 schedules. A party whose claim had been lost three times still gave its old height, so the height now also
counts from the claim's window. And a hub's height left out the time that it spares a neighbour for a lone withdrawal. Both seeds are in `MoneyReportsTest`.

**A wrong guess.** At first only a start or a skipped block saved the uptime. A paused node that is then given every block notices its sleep elsewhere, and
the test failed for that case.

**Tests.** `WakingEndTest.whatItPromisesOnWakingAllowsForItsWaits`, its twin for a torn open, and the audit of [lone-5](lone-5.md).

**Cost.** Each party writes its own record once at each start, and once a block while it is behind with its work.
