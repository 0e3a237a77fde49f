# seeds-1: a term that came after the verdict put off an end's claim

**Found by** the simulator, at seed 55004396, as `REPORTS_TRUE`. A lease was handed off and had its verdict at block 43. The hub, a cheat, would not
pay out the proxy, which held $9.76 of the end's reserve for interest. At block 60 it handed the end an extension of the lease. The end then claimed
the channel only at block 78, and had its money at 86, though it had promised 85. No money was lost.

**Cause.** A complete version always counted as the lease's latest progress, and the wait for a payout leaves a neighbour three windows from that
height. That allowance is meant for a verdict that comes late. By the code, each further extension that the mandates allow would have begun it again;
only one was seen.

**Fix.** `LeaseState.endRound` leaves that height alone once the lease has a verdict, since no version can then change what is owed.

**Test.** `SchedulesTest.aTermThatComesAfterTheVerdictPutsOffNoClaim` is the seed that failed. It was not tried on real processes.

**Cost.** None is known.
