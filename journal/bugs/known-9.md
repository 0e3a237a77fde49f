# known-9: a keeper that was stopped beside an absent one stranded its node

This page is as of 0.6.0. [The quorum of 0.7.0](one-shared-keeper.md) closed what it leaves open.

**Found by** a model that tested the known issues of 0.5.0.

**How it showed.** With one keeper gone, a second was stopped in good order and the node was killed. Each then waited for the other.

**Cause.** A pledge that is given while the node runs lets a keeper count again only on that node's word.

**Fix.** `KeeperServer.close` first has each replica take no more entries, and waits up to 2 s until the remaining peer holds an idle pledge. A keeper
that is killed cannot do that. It may have saved with the absent one and lost its disk since, so it must still wait, and the manual says so.

**Test.** `KeeperServerTest.aKeeperThatStoppedInGoodOrderCountsAgainThoughItsNodeAndTheThirdAreDown`.

**Cost.** While a peer is away, a stop takes up to 2 s longer.

**Still open.** `KeeperServerTest.aKeeperThatWasKilledCountsAgainThoughItsNodeAndTheThirdAreDown` is marked as expected to fail. It stops the second keeper
without its last pledge, and that keeper does not count 3 s after its restart.

With today's pledge it may not count. Say that A is absent, B was killed and C remains. In one history A is dead. In another B could not reach A, but
the node could, and saved with A and B while C lagged; B then came back on an old disk. B and C see the same in both, and so does a node on an old disk.
To count in the first is to lose a save in the second, with only one keeper's disk at fault.

No other rule avoids a wait either, as long as any one keeper's disk and the node's may be old:

1. For B to count on C's word alone, that word must mean that B has saved nothing without C.
2. So once B has let C say that, B may save with A only after it has reached C and taken that back. Telling A, the node or its own disk will not do,
   since in the case above A is absent and the other two may be old.
3. A kill gives no warning, so B must let C say that for the whole time that A is away.
4. Then if C dies while A is cut off, and A comes back, the running node saves nothing although A and B are whole. Today it goes on.

So every rule waits in one of the two cases. Today's waits only after three faults at once, with the node already down. The other would stop a running
hub after two, so it was not built. To trust the node's `last-save` instead would lose a save when that disk and B's are both old.
