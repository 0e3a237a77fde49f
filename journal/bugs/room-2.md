# room-2: a margin step tried the same full paths again and again

**Found by** a model that tested 0.9.0 on real processes, as a lead from one run. It was repeated only in the simulator.

**How it showed.** Sixteen of nineteen tries went to a full channel, and `blocked` said that no other path could carry the step, though one could.

**Cause.** The second try came while the first one's proxy still filled the first end's own channel, so the search found nothing. Each new step then forgot which paths had failed.

**Fix.** A move that finds no path waits up to a window for its failed lease to be removed. A margin step keeps the failures of the steps before it, while any untried path is within its price.

**Test.** `StuckStepsTest.aStepWaitsForItsFailedLeaseToFreeTheChannel` and `theNextStepGoesOnFromThePathsThatTheLastOneTried`.
