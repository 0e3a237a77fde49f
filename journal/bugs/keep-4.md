# keep-4 and keep-5: a keeper deleted its only whole files in an outage of reads

**Found by** a model that tested keepers' damaged files on real processes, before 0.6.0 was released. The bound on files that are set aside caused it.

**How it showed.** Reads failed at three keepers for about half a minute, and each set files aside every 11 s. In keep-4 a larger, stale set from an
earlier fault was still there. In keep-5 the network was new. Either way each keeper deleted the set with its records, and a node that had lost its disk
could never start.

**Cause.** Beside the latest set only the largest was kept. The log's files are preallocated, so a set with few records is no larger than an empty one.

**Fix.** A keeper also keeps the latest set that had caught up for every node, and the latest that had confirmed anything, whatever their sizes.

**Tests.** Both cases of `MendingTest`, which failed without the fix.

**Cost.** A keeper can hold four sets in place of two.

**Wrong guesses.** That size tells a full set from an empty one. A node's `damaged`, and `replaced` and `dropped`, still go by size. By reading, each is
a copy beside the keepers' own, and matters only if those are lost too.
