# flake-3: a test listed a file that RocksDB was deleting

**Found by** CI on a busy machine, where `RocksCacheTest.theWatermarkOfACacheInUseCanBeReadWithoutChangingItsFiles` failed once. A model traced it.

**Cause.** The test lists a cache's files before and after a read. Its first list had `000008.log.trash`, the log that the flush after an open had retired, and RocksDB deleted that meanwhile.

**Fix.** The test waits until that log is retired, and leaves out files that are being deleted. The product is unchanged.
