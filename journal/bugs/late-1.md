# late-1: keepers took old files back over the saves of a node that had just been added

**Found by** a model that tried to break the fix of [keep-1](keep-1.md) on real processes, before 0.6.0 was released. Another had suspected it.

**How it showed.** Three keepers had set unreadable files aside, and ran on new ones. A node was added, confirmed a change and lost its disk. The old
files became readable, the keepers took them back, and the node started on an empty log.

**Cause.** The mark `unused` went only when a marked node had caught up. A node that is added later has no mark, and needs no catching up.

**Fix.** `unused` goes before a keeper serves any node that has no mark, at a start or when its list changes.

**Test.** `MendingTest.filesThatServeANewNodeAreNotDisplacedByThoseThatCanBeReadAgain`, which failed without the fix. It covers the start, and that
model's script covers the change of the list.

**Cost.** After a node is added, old files must be put back by hand, as in [disk-1](disk-1.md).

**Wrong guesses.** My first test passed without the fix, since its old set had no `records` to take back.

[late-3](late-3.md) is its other side.
