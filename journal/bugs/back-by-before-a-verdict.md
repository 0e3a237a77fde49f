# A lease's promised height left no time for a late verdict

**Found by** two seeds of the simulator, which failed `REPORTS_TRUE`. A model traced them. Neither case was run on real processes.

**How it showed.** In seed 7006838, a cheat kept back its signature on a proxy until the hub claimed the channel, and showed that version in the last block. The
hub reported its money back by block 97, but the lease's window ran to 99. In seed 7070858, a hub did not pay out a closed lease, and the other end brought its
verdict one block before this end would have claimed the channel. That gave the hub three more windows, and the money came at 120 in place of 119.

**Cause.** The report assumed that the verdict comes before the waits, except on a torn open or an unjudged pot.

**Fix.** While a lease has no verdict, `LeaseViews.backBy` adds a window after its channel's claim, and `Arrears.latestClaim` allows for a closed lease's
verdict at the end of the wait.

**Tests.** `SchedulesTest` runs both seeds, which failed before the fix. Seed 7074927 failed in the same check, and passes too.

**Cost.** Such a lease's height is a few windows later. No money moves at another time.
