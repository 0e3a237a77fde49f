# A standby on a slow link said that it was ready, and never took over

A model that tested 0.7.0 found it, with a round trip of 1.2 s to the keepers.

**Cause.** Readiness took answers to questions that were 2 s old, and a takeover only those of the last second.

**Fix.** Every such age now leaves out the keeper's round trip. That is the least of its last fifty, so answers that waited out a pause are still old.
It cost nothing.

**Option that lost.** A cap on the allowance would only move the gap between the two limits. It was not built.

**Test.** `StandbyVerdictTest.aStandbyTakesOverAtAnyDistance`.
