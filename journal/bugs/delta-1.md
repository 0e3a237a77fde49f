# delta-1: after an upgrade, one flipped bit made a node serve an old balance

**Found by** a model that tested the storage of 0.9.0.

**How it showed.** A bit of the `MANIFEST` flipped in a node's first run after 0.8.0. The node skipped its comparison, showed a contract without a payment of $50,000, signed a wrong digest and never started again.

**Cause.** After a comparison, `WriteChain` put its anchor in the first log file of that opening. RocksDB replays that file even if it has dropped the table before it, so the chain looked whole.

**Fix.** `RocksCache` leaves that log file by a flush before it writes anything else. An anchor of 0.9.0 is not believed. See [the decision](../checked-where-used.md).

**Test.** `DamagedCacheTest` damages each record of the `MANIFEST` and the logs, after five sequences of releases. `DamagedManifestTest` does the like at a keeper.

**Cost.** The first start after 0.9.0 compares all records, which took about 8 s of CPU for 100 MB.

**A test that changed.** `RocksCacheTest.oneThatHasLostATableComparesThemAtOnceUntilTheyPass` now makes its gap as 0.9.0 would, since the cache no longer can.
