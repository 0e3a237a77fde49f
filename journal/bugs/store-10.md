# store-10: a waiting node never learnt of replaced keepers

**Found by** a model that tested the keepers and a node's disk in 0.5.0, and as ops-11 by one that tested the operator's tools.

**How it showed.** A node that restarted with two keepers gone went on dialling them after both were replaced.

**Cause.** The config was watched only once the node served, and the start had a list of its own. A running node also refused two new keepers at once,
and never tried again.

**Fix.** The config is watched from the first moment. The log and its start ask for the current keepers at each tick. Of several new ones the log
takes one at a time, and drops a keeper that is in step only when all three are.

**Test.** `NodeStartTest.aStartThatWaitsFollowsTheReplacementOfItsKeepers`.

**Cost.** None.
