# paired-keepers: a node's keepers were on a hub's machine and on its standby's

**Found by** a model, in [a run on 115 machines](../where-the-time-goes.md). Both machines of the busiest hub were lost, and another node of five hubs had no quorum for 94 s,
until one came back. It owed 6,004 repayments, so the exit took 93 s. No money was lost.

**Promise.** The loss of one hub should not stop another. The trust model also allows each node one bad keeper, and here one owner ran two.

**Cause.** `plan` kept a node's own keepers off its machine and its standby's, but took those two machines for unrelated when it chose for other nodes.

**Fix.** It now takes the second of such a pair only if there is no other machine, or if the rule for sites needs it. A network that was planned earlier keeps its keepers.

**Test.** `PlacementTest.losingAHubAndItsStandbyTakesOneKeeperAtMostFromAnyNode`.
