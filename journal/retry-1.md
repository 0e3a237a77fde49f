# retry-1: one failed read made keepers set whole files aside

**Found by** a model that tested this round's fixes. The fix of store-3 caused it.

**How it showed.** After a power cut, the first read of the log failed once at each of a node's keepers. Each moved its files to `data/damaged`. The
node refilled them from its own disk, which lacked its last saves, and was ready without a confirmed $50,000.

**Cause.** `AppendLog` took any failed read for damage at the first try, and `Damage.isDamage` does the same for RocksDB. A keeper that has set its
files aside then counts as an empty one.

**Fix, in part.** A failed read of the log is tried again before it counts as damage (`Damage.read`).

**Still open.** One failed read by RocksDB still counts as damage. If that strikes all three keepers, or their reads of the log keep failing, they
still count as empty, and a node whose disk is behind starts with less. The files stay in `data/damaged`. The report also names `Spool.resume`, which
gives up a copy after one failed read; that was not tested. A fix needs keepers to take back files that prove whole, and two that are mending to wait
for each other. That changes when a keeper counts, and the round had no time left to try it.

**Test.** `DamageTest.aReadThatFailsOnlyAtFirstIsNoDamage` shows the fix. `LastCopyTest.wholeRecordsAreKeptAfterOneFailedRead` and
`anOldDiskDoesNotRefillKeepersThatAllSetTheirFilesAside` show the rest, and are expected to fail.

**Cost.** A read that keeps failing is reported a little later.
