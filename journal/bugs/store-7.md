# store-7: an older copy that had been waiting fenced the newer one

**Found by** a model that tested the keepers and a node's disk in 0.5.0.

**How it showed.** A node restarted while it was cut off, and was replaced elsewhere. When the cut healed, the replacement exited as fenced.

**Cause.** A starting writer went above any later epoch, however long it had been waiting.

**Fix.** A keeper tells a writer with an earlier epoch whether it hears the later one (`State.RIVAL_RUNS`, in a field that 0.5.0 ignores there). A
start that has lasted over 5 s stops if so, and goes above only once two keepers have had their say. The epoch of a dead start is still passed.

**Test.** `NodeStartTest.aStartThatWaitedGivesWayToTheCopyThatReplacedIt`. The simulated nodes of `SimulationTest` become late too.

**Cost.** Epochs follow the clock. If the replacement's clock is behind by more than the older copy has waited, the older still wins, and nothing
saved is lost.
