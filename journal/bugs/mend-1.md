# mend-1: files that were put back counted for nodes whose last saves they lacked

**Found by** a model that read the fix of [late-3](late-3.md), before 0.6.0 was released. Another showed it in tests of a keeper's folder, and not on real processes.

**How it showed.** A keeper counted for a node on files without its last saves, in four ways. The files that an operator had moved out were moved in again.
A set that had caught up for one node was put back. A set was put back after the keeper had caught up for all nodes. Or the node was off the list meanwhile.

**Cause.** A start noticed an exchange only by a missing file named `incomplete`, and guessed from the order of the sets which one it had been given.

**Fix.** From a keeper's first damage on, each set of files has a random label, and a node's mark holds the label of the files with its last saves. A start
that finds other files than before marks every node, and then removes the marks that name these files. Setting aside, taking back and putting back
all go through that one step. It replaces the marks `incomplete`, `unused` and `.unlisted` of [disk-1](disk-1.md), [keep-1](keep-1.md),
[late-1](late-1.md) and late-3, which no release wrote.

**Test.** `PutBackTest`, which compares the marks with the truth at every start, also in random orders of faults and repairs. Eleven of its twelve
cases failed before. Two assertions of `MendingTest` named the old files, and now name the new.

**Cost.** A keeper that has once had a failed read or damage keeps `data/mending`. If only its `log` and `records` are deleted later, it is like one
that has set them aside. Empty sets from a long outage stay in `data/damaged` until the operator deletes that.

**Wrong guesses.** A random number in `incomplete` alone would not have told two whole sets apart, nor have seen the saves in files that were moved out.
