# last-1: one failed read of a table made keepers set their files aside

**Found by** a model that tried to break the last fixes for 0.6.0 on real processes.

**How it showed.** After a power cut, one read of a RocksDB table failed once at each of a node's three keepers. All set their files aside in four
runs of four. In three the node was ready without a confirmed $50,000.

**Cause.** `Damage` took RocksDB's first input or output error for damage. The first fix of [retry-1](retry-1.md) had covered only the log.

**Fix.** The rule is now where files are set aside, and not at each read, so it covers every reader at keepers and nodes. [retry-1](retry-1.md) has the
rule and its cost.

**Test.** `LastCopyTest.wholeRecordsAreKeptAfterOneFailedRead`, which was expected to fail before.
