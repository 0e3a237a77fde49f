# New disks, one at a time, lost the ledger's history while `status` passed

A model that tested 0.7.0 found it. It gave three replicas empty disks in turn, each once `keelrow status` exited with 0. The disks had too little room
for the archive to be copied, and every block before the last snapshot was lost.

**Cause.** A gap in the archive was only a warning, and the last holder had no sign that it was the last.

**Fix.** A replica with a gap is not ready, though it votes and serves. It looks for the gap as it loads a snapshot, since the thread that fills gaps
would see it up to three seconds later. It does not call itself whole while a silent replica may have older history. A replica whose reachable peers
all have gaps is not ready either, with `archive_last_copy`, and `replica replace` refuses to retire it.

The report advised a fault only while fewer than a majority are whole. Waiting at any gap is stricter, and needs no count.

**Test.** `LedgerArchiveTest.neitherANewDiskNorTheLastWholeOneIsReady`. The refusal of `replica replace` has no test.

**Cost.** A new disk is ready only once it has the whole archive. Each replica asks a peer once a second.
