# known-7: a node whose clock went back stopped as fenced

**Found by** a model that tested the known issues of 0.5.0.

**How it showed.** A start with a fast clock reached one keeper and died. The next run met that epoch and stopped for good.

**Cause.** Only the clock put a new epoch above one that a dead start had promised.

**Fix.** `ReplicatedLog.promiseAbove` syncs each epoch to the node's disk before any keeper hears of it, and chooses the next above that. A node that
also loses its disk can still meet it.

**Test.** `NodeStartTest.anEpochIsAboveOneThatADeadStartChoseByAFastClock`.

**Cost.** One sync at each start.
