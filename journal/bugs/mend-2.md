# mend-2: the bound on files that are set aside deleted a process's last copy of some saves

**Found by** a model that read the fix of [keep-4](keep-4.md), before 0.6.0 was released. Another showed it in tests of the folders, and not on real processes.

**How it showed.** In three places a set with saves went, because another set was larger. Each is a loss only if the other copies are gone too.

- A keeper caught up for one node, set those files aside, and then did so several times for another node.
- A keeper kept its records in `data/replaced` for four nodes in a row, and deleted two of the sets that it had just said it kept.
- A node set its records aside, and then the new ones that it had not yet run on, while a larger, stale set was still there.

**Cause.** Beside the latest set and a keeper's two others, only the largest was kept.

**Fix.** A keeper keeps every damaged set that a [mark](mend-1.md) names, and has a folder in `replaced` for each node. A node's new records have a file
named `unused` until a start is accepted on them, and it keeps the latest set without one.

**Tests.** `PutBackTest.aSmallSetStaysForAsLongAsItHasTheLastSavesOfOneNode`, `VaultTest.recordsThatAreKeptAsideForOneNodeAreNotDisplacedByThoseOfOthers`
and `RocksCacheTest.theRecordsThatANodeLastRanOnOutlastALargerSetAndAnyThatItNeverRanOn`. Each failed before.

**Cost.** More disk. At worst a keeper has one more damaged set and two replaced ones for each node, and a node has three damaged sets.

**Not changed.** A keeper's `dropped` and a node's `replaced` still go by size, for each node. Only a start that passes by a part of the log adds a set there.
By reading, such a set has a confirmed save only after the faults of [read-4](read-4.md) or a fork, and two more such starts must follow before it goes.

**Wrong guesses.** None.
