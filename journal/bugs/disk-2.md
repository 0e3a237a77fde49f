# disk-2: three keepers that set their files aside did not count again while their node ran

This page is as of 0.6.0. [The quorum of 0.7.0](one-shared-keeper.md) closed what it leaves open.

**Found by** a model that tried to break the keepers' fixes for 0.6.0. The fix of [retry-1](retry-1.md) caused it.

**How it showed.** One byte of the log changed at each of a node's three keepers. The node ran on and saved nothing, and after a restart it did not
start. The manual said to leave it running. Nothing was lost.

**Cause.** Only a node that is starting sends its keepers a full copy, and a start needs two keepers that count.

**Still open.** The manual now gives the way out: stop the node in good order, delete each keeper's `data/mending`, and start them all.

A running node could send the copy itself. That was weighed and not built. An outage of reads at all three keepers looks the same to the node, and
today it ends with each keeper taking its files back. A copy would end that for every other node of those keepers, and an old copy of the node that
had only been paused could put its state in place of those files.

**Tests.** `LastCopyTest.aRunningNodeBringsBackThreeKeepersThatSetTheirFilesAside` is marked as expected to fail.
`aNodeThatRanThroughDamageAtAllThreeRefillsThemOnceTheirMarksAreDeleted` follows the manual.
