# disk-1: keepers whose files were put back by hand still did not count

This page is as of 0.6.0. [The quorum of 0.7.0](one-shared-keeper.md) closed what it leaves open.

**Found by** a model that tried to break the keepers' fixes for 0.6.0. The fix of [retry-1](retry-1.md) caused it.

**How it showed.** Two keepers set their files aside, and caught up for one of their nodes. The operator moved the files back, as the manual said, and
their other node still waited for them.

**Cause.** The marks in `data/mending` were tied to no files.

**Fix.** While any mark is left, a file named `incomplete` lies both among the marks and in `records`. A start that finds it only among the marks knows
that other files have been put in. The marked nodes then lose their marks, since those files hold all their saves. The other nodes get one, since they
may have saved without those files. Files that were themselves set aside while incomplete change no mark.

**Test.** `LastCopyTest.filesThatAreMovedBackByHandCountExceptForNodesThatHaveSavedWithoutThem`, which failed before.

**Cost.** One more empty file.

**Still open.** A keeper that has caught up for any node does not take its files back by itself, and they defend nothing meanwhile. To do so would set
aside that node's latest saves instead, and was not tried. `LastCopyTest.aKeeperTakesBackItsFilesForOneNodeThoughItHasCaughtUpForAnother` is marked as
expected to fail.
