# known-9: a keeper that was stopped beside an absent one stranded its node

**Found by** a model that tested the known issues of 0.5.0.

**How it showed.** With one keeper gone, a second was stopped in good order and the node was killed. Each then waited for the other.

**Cause.** A pledge that is given while the node runs lets a keeper count again only on that node's word.

**Fix.** `KeeperServer.close` first has each replica take no more entries, and waits up to 2 s until the remaining peer holds an idle pledge. A keeper
that is killed cannot do that. It may have saved with the absent one and lost its disk since, so it must still wait, and the manual says so.

**Test.** `KeeperServerTest.aKeeperThatStoppedInGoodOrderCountsAgainThoughItsNodeAndTheThirdAreDown`.

**Cost.** While a peer is away, a stop takes up to 2 s longer.

**Still open.** `KeeperServerTest.aKeeperThatWasKilledCountsAgainThoughItsNodeAndTheThirdAreDown` is marked as expected to fail. It stops the second keeper
without its last pledge, and that keeper does not count 3 s after its restart.
