# retry-1: one failed read made keepers set whole files aside

**Found by** a model that tested the fixes for 0.6.0. The fix of store-3 caused it.

**How it showed.** After a power cut, the first read of the log failed once at each of a node's keepers. Each moved its files to `data/damaged`. The
node refilled them from its own disk, which lacked its last saves, and was ready without a confirmed $50,000.

**Cause.** There were two. Any failed read was taken for damage. And a keeper that had set its files aside answered like an empty one, so two such
keepers told each other that nothing more had been saved.

**Fix.** A first fix only read the log again for three seconds, and [last-1](last-1.md) showed that this was too little. Now:

- A failed read only stops the process. Its next start reads every file, and sets them aside only if a read still fails (`Damage.setAside`). That holds
  for a keeper's log and database and for a node's cache. `Spool.resume` reads again too, and a node that has given up a copy begins no empty log.
- A keeper that has set its files aside keeps a mark for each node until it has caught up (`Mending`). Meanwhile no peer merges with it, so two such
  keepers never count on each other's word. It says so with the flag of a pledge to the third, which 0.5.0 heeds too. A running node still brings both back.
- Until it has caught up for any node, it takes back files that can be read again. So a long outage of reads ends without an operator.

A keeper whose whole `data` is gone has no mark. It cannot tell that from its first start, and two lost disks are promised to copy from the third.

**Tests.** `LastCopyTest.wholeRecordsAreKeptAfterOneFailedRead` and `anOldDiskDoesNotRefillKeepersThatAllSetTheirFilesAside` were expected to fail
before. The second now uses real damage, since files that can be read are no longer set aside, and asks that no keeper counts. New are
`keepersTakeBackFilesThatCanBeReadAgain`, `aRunningNodeBringsBackTwoKeepersThatSetTheirFilesAside`,
`twoKeepersThatSetTheirFilesAsideWaitThroughARestartUntilTheOperatorAcceptsTheLoss` and `DamageTest.filesThatCanBeReadAtTheNextStartStayUnlessDamageWasFoundToo`.
The first of those was seen to fail without the taking back, and `RestoreTest.aCopyThatWaitsOnTheDiskIsReadAgainAfterAFailedRead` without the second read.

**Cost.** A start after a failed read reads all files once. With two damaged keepers, a node that is down waits for the operator. With one, keepers
that restart meanwhile wait for its copy, unless their node runs.
