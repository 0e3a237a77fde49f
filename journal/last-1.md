# last-1: one failed read of a table made keepers set their files aside (open)

**Found by** a model that tried to break this round's last fixes on real processes.

**How it showed.** After a power cut, one read of a RocksDB table failed once at each of a node's three keepers. All set their files aside in four
runs of four. In three the node was ready without a confirmed $50,000.

**Cause.** `Damage.isDamage` takes RocksDB's first input or output error for damage. This is the part of [retry-1](retry-1.md) that was left open, now
shown on real processes.

**Fix.** None yet. A keeper must open the database, or read, again before it leaves the note. The node's `RocksCache` shares the mistake.

**Test.** `LastCopyTest.wholeRecordsAreKeptAfterOneFailedRead`, which is expected to fail.
