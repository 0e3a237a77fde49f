# chaser-15: a signed step stays undecided if its node goes off just after three keepers are replaced

**Open.** No fix has been tried.

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** Three windows past its bound, the contract was still live.

**Cause,** by reading. Its notice names the former keepers, and is signed again only when the contract next wakes.

**Test.** `NewKeepersTest.itDoesSoByTheNextBlock`, which is expected to fail.
