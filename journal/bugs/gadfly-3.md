# gadfly-3: a portfolio's second end tied up five stakes of the first end's

**Found by** a model that tested real processes. A cheating second end let each margin step's lease arm, refused the version and withheld the close. Five spare leases then held $3,180,000, where the manual allows one.

**Cause.** Only the second end's re-routes waited for a spare lease to end. The first end's node began a margin step again after each failure.

**Fix.** `ContractMoves.attempt` holds to that rule every margin step that the first end's owner has not ordered. The check is made as the lease is begun, since many asks can be granted before any is tried.
A move to a smaller lease could be abused in the same way, and waits too.

**Cost.** After a torn try, the next waits until that lease has closed, which takes minutes of a call's 16 hours.

**Tests.** `MarginStepsTest.stepsThatTheSecondEndLeavesUnfinishedTieUpOneStake`. `MarginStepCheats` plays this in random schedules, and `MarginStepAudit` checks them.
