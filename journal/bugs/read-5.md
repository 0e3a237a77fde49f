# read-5: the names of the ledger's log files were not synced

The manual of 0.5.0 admitted it, and a model then showed it with a modelled power cut. On a file system that keeps a name only once its folder is synced,
all replicas lost their last log file, and with it a confirmed transfer.

**Cause.** Ratis syncs what a file holds, and never its folder.

**Fix.** Ratis asks the state machine to flush before any entry counts as synced. There `LogNames` syncs the folder if its listing or its time has changed.
The folders above it are synced at the start.

**Tests.** `RunningDiskTest.theNameOfANewFileIsSyncedBeforeItsEntriesCount` records the JVM's syncs, and fails on the old code. The script holds.

**Cost.** Each sync of the log lists one small folder, and each new file takes one more sync. I did not measure that.
