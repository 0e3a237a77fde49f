# retry-4: a replica whose open log file was deleted exited

**Found by** a model that tried to break the fixes for 0.6.0 on real processes.

**How it showed.** With one replica down, another's open file was deleted. It exited within 10 s and waited for a quorum, so the ledger stopped. 0.5.0
had run on.

**Cause.** The fix of store-4 ends the term for any damage in the open file, and Ratis exits if it finds no file to close.

**Fix.** With no open file the replica asks for a snapshot, and does so again whenever its files fall behind.

**Test.** `RunningDiskTest.anOpenFileThatIsDeletedIsCoveredByASnapshotAndTheReplicaRunsOn`.

**Cost.** By reading, it still exits at its next term or new file, and then catches up from the others. Putting an empty file back would avoid that,
but its name is not always known.

**Votes.** A lead asked whether such a replica could vote twice. By reading it cannot. The fix deletes nothing and leaves `raft-meta` alone, and after
any start `Standing` lets a replica vote only above the terms that the others give it.
