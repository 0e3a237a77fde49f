# One wrong clock pruned the archive

A model that tested 0.7.0 found it. With `archive_days = 400`, one replica ran two years behind for a while, and then deleted blocks that were minutes
old. Empty replicas copied its stamp, and stopped copying there.

**Cause.** A saved state's age was this replica's clock now, less some replica's clock when the file was written. A clock that is ahead did the same harm.

**Fix.** The age is the time of the latest block less that of the state's block. Both are the replicas' median, and are in the ledger's state. Stamping
new files with the block's time would have left the wrong stamps that 0.7.0 wrote, so the stamp is now ignored.

**Test.** `LedgerArchiveTest.oneWrongClockDeletesNothing`.

**Cost.** A ledger under the first edition has no times, so it deletes nothing until it is upgraded.
