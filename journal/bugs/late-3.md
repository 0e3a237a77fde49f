# late-3: keepers counted on empty files for a node that was off their list when they set files aside

**Found by** a model that tried to break the fix of [keep-1](keep-1.md) on real processes, before 0.6.0 was released.

**How it showed.** A node lost its disk and was taken out of `serves`. Reads then failed at its three keepers, which set their files aside. The node was
added again, and was ready with no contracts, while its records lay in `data/damaged`.

**Cause.** `Mending.prepare` marked only the nodes that were listed at that start, and `KeeperServer.serve` told no replica of its mark.

**Fix.** The folder `served` names every node that the keeper has had. One that is not listed gets a mark that ends in `.unlisted`, which becomes a
plain mark when it is served again.

**Test.** `MendingTest.aNodeThatWasOffTheListWhenItsRecordsWereSetAsideMustCatchUpToo`, which failed without the fix.

**Cost.** An empty file for each node. If files are put back by hand before such a node is added again, it still has to catch up.

**Wrong guesses.** I first meant to give all of those nodes plain marks. But a retired identity never catches up, so `incomplete` would have stood for
good, and files that are put back are known only by its absence.

**A lead,** by reading. For that same reason, a start does not notice that a set was put back if that set had caught up for only some nodes. A random
number in both copies of the tie would tell.
