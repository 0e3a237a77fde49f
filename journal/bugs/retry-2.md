# retry-2: a log that had forked erased the keepers' good disks

**Found by** a model that tested the fixes for 0.6.0. It is [known-8](known-8.md) the other way round.

**How it showed.** A node ran once on an empty disk and its keepers' old ones. When the keepers got their good disks back, the node refilled all
three with its short log, and no copy of a contract was left.

**Cause.** `CatchUp` compared only the origins of the two logs, and a fork has the same origin. A first fix compared the copy's last position with the
keeper's, which missed a fork that had grown longer. It also missed any fork at a keeper whose last entry had left its retained log.

**Fix.** The first entry of each run now writes a `Junction`, which is a record that says from which position that epoch went on. It is under the seal
like any record, so it travels with every copy and refill, survives the loss of the node's disk, and needs nothing of a keeper of 0.5.0. A junction from
before a position to an epoch after it proves that the log lacks that position, however long it has grown. Keepers and nodes apply this one test (`Lineage`).

A keeper refuses a log that lacks what it knows to be saved. It now remembers whether its records came in a copy, since only those may never have been
saved, and otherwise trusts its committed position. It must still find its way back from such a copy, which a liar can have given it. It then first
links its records into `data/replaced`.

A fork that 0.5.0 made has no junction, and is caught only while it is the shorter log.

**Test.** `LastCopyTest.norDoesOneWhoseLogHasGrownLongerThanTheirs` was expected to fail before. `aGoodDiskDoesNotCopyFromKeepersThatHaveForked` now has a
long fork too. `aGoodDiskIsKeptThoughItsLastEntryIsTheFirstOfARunAndHasLeftItsLog` and `aCopyThatMayNotBeSavedIsKeptAsideWhenAnotherLogReplacesIt` are new.

`NodeStartTest.aDiskThatALaterLogMayNotContinueIsSetAside` used a disk that a junction now shows to be continued. It became two tests, one for that disk
and one for a disk that is really passed by.

**Cost.** The node with the forked log waits until its operator chooses a log. Each start adds a record of about 50 bytes for good. A keeper's checkpoint has one more flag.

**Options that lost.** A list of epochs in the seal would grow every entry, and a keeper of 0.5.0 could not read it.
