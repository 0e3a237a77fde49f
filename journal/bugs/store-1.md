# store-1: a node served records that had lost a table

**Found by** a model that tested the keepers and a node's disk in 0.5.0.

**How it showed.** With 100 bytes cut off its `MANIFEST` a node was ready with an old version. Its next saves signed digests of no real state, which
spoilt all three keepers' copies.

**Cause.** RocksDB dropped the table and kept the later watermark. `Restore` believed the watermark's digest without working it out.

**Fix.** `Restore.checkCache` seals all records at each start, on all cores, and compares. A cache that differs counts as empty, but stays in place
until a proven copy reaches at least as far as its watermark. It is then moved to `data/damaged`. If the keepers have less, the node does not start. A
disk of another identity can be compared only by its count and bytes.

`records.copy` now ends with a checksum, and is read back before the cache is cleared. One that is damaged when a start resumes it is renamed, and the
keepers are asked again.

**Test.** `NodeStartTest.aDiskThatDiffersFromItsWatermarkIsSetAsideAndCopiedAgain` and `aDamagedDiskIsKeptIfTheKeepersHaveLess`, and
`RestoreTest.aCopyThatIsDamagedWhileItWaitsOnTheDiskIsNotInstalled`.

**Cost.** Each start of a node reads and seals all of its records.

**Since 0.9.0** a start waits for this comparison [only if a table may be lost](../keeper-restarts.md#no-digest-at-a-start-in-090).
