# known-8: a log that had forked erased a node's last good disk

**Found by** a model that tested the known issues of 0.5.0.

**How it showed.** All three keepers went back to old disks, and the node ran once on an empty one. When its good disk came back it called that too
old, and overwrote it.

**Cause.** `Restore` compared only the origins of the two logs, and a fork has the same origin.

**Fix.** A signed position with a later epoch and a number that is not beyond the disk's shows a fork (`Lineage`), and the node then refuses and
changes nothing. If the copy and its entries do not settle it, the node asks the keeper for its entry with the disk's number. If that is no longer
retained, or the keeper is of 0.5.0, the node takes the copy and moves its own records to `data/replaced`. A watermark now says whether its position
was saved or only read, since one that was only read may rightly be passed by.

**Test.** `UntrustedKeepersTest.aRunOnOldKeepersAndAnEmptyDiskDoesNotReplaceTheNodesOwn` and
`NodeStartTest.aDiskThatALaterLogMayNotContinueIsSetAside`.

**Cost.** A disk that is older than the keepers' retained log is kept beside its replacement until the operator deletes it. The watermark has a format
3, which is on a disk only during a start.
