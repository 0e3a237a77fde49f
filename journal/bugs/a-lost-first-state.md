# A first state that every replica had lost shortened the archive in silence

**Found by** a model's reading of 0.7.0 (chain lead 6), and then shown with three replicas in one process.

**How it showed.** With the oldest `.state` file gone everywhere, the replicas took the archive to begin at the next one, and reported nothing. By reading, a
whole export then leaves out the first blocks, and says so only by its range.

**Cause.** `Retention` cannot tell a state that is lost from one that another replica deleted for its age.

**Fix.** Blocks that are deleted for their age go with their state. So a replica that has the stream's first record, and finds no state for it anywhere,
raises `archive_damaged`, which tells the operator to restore the file.

**Test.** `LedgerArchiveTest.aFirstStateThatAllHaveLostIsNotTakenForTheArchivesStart` failed before the fix.

**What is left.** Nothing is raised if the first blocks are lost everywhere too, or for the oldest state of an archive that has been pruned.
