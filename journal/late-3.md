# late-3: keepers count on empty files for a node that was off their list when they set files aside (open)

**Found by** a model that tried to break the fix of [keep-1](keep-1.md) on real processes, before 0.6.0 was released.

**How it showed.** A node lost its disk and was taken out of `serves`. Reads then failed at its three keepers, which set their files aside. The node was
added again, and was ready with no contracts, while its records lay in `data/damaged`.

**Cause.** `Mending.prepare` marks only the nodes that are listed at that start. By reading, `KeeperServer.serve` also does not tell a replica of a
mark that it has.

**Fix.** None was built, for want of time. I weighed a list of every node ever served, kept outside `log` and `records`, and marking all of those. But a
retired identity never catches up, so `incomplete` would then stand for good, and files that are put back by hand are known only by its absence. So the
tie must first name the files that it belongs to, for instance by a random number in both places. By reading, that would also mend the putting back of a
set that had caught up for only some nodes, which a start does not notice today.

**Test.** `MendingTest.aNodeThatWasOffTheListWhenItsRecordsWereSetAsideMustCatchUpToo` is expected to fail.
