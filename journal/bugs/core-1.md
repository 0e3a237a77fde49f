# core-1: failed syncs made a node and its keepers discard their records

**Found by** a model that tested the core during the work on 0.6.0.

**How it showed.** Storage failed one sync in five for a few seconds. A node and its three keepers moved their good files aside, began an empty log,
and said ready.

**Cause.** `Damage.isDamage` took any I/O error of RocksDB for damage, also that of a write or sync. Nothing stopped a node that had set its files
aside from beginning an empty log.

**Fix.** An error while writing is not damage. A node that has files in `data/damaged` and nothing else begins no log on empty keepers, and says what
to put back.

**Test.** `DamageTest.aFailedReadIsDamageAndAFailedWriteIsNot` and `NodeStartTest.aNodeThatHasSetItsRecordsAsideBeginsNoEmptyLog`.

**Cost.** A read that fails once is still taken for damage. If that strikes a node and all its keepers, the node waits for the operator to put the
files back.
