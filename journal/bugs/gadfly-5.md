# gadfly-5: a second end that was a block behind took the freeing of a month for a trade

**Found by** a model that tested real processes. The second end got each block 0.6 s late. When a month matured, its owner was asked to approve a trade that nobody had ordered, and the month stayed unfreed.

**Cause.** The first end waited two blocks only after a curve, and not after a maturity or when the state's curve became a week old. The second end asked only once whether a step was due, and again only for a new limit.

**Fix.** The first end asks only for what was already due two blocks ago. The second end refuses a node's own ask that it does not find due, and the first tries again after its pause, so any lag is
harmless. A margin step that waits for a person is looked at again on each visit, by the same `ContractAsks.isDue` that first took it.

**Cost.** Such steps begin up to two blocks later.

**Tests.** `MarginStepsTest.aSecondEndThatIsBehindPutsNoRoutineStepToItsOwner` and `aTopUpThatWaitsForAPersonIsGrantedOnceItIsDue`, and `MarginStepAudit`.
