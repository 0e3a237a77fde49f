# A start that could not save kept beginning epochs, and so spoiled the code of `recover`

**Found by** CI, twice, on a loaded machine. Once `recover` refused the code that it had printed two commands before. Once `last-save` changed across a
`recover` that had refused, and should have changed nothing.

**Cause.** A start vouches for no keeper that was declared lost. If too few others were left, it still wrote its first entry, which could never be saved. Every
10 s it began again, and each time it noted the attempt in `last-save` and gave the keepers an entry of a new epoch. The code of `--lose-after` names the epoch of
the latest log. That is meant, since a later epoch may be a standby's, with saves that this copy never noted.

**Fix.** `Adoption` goes on only if a quorum could become current. Until then the start waits in one epoch, and writes nothing.

**Test.** `NodeStartTest.aStartThatCouldNotSaveLeavesItsNoteAndItsKeepersAsTheyWere`. `RecoverTest` tries each code once.

**Cost.** The keepers that are left are refilled only once enough of them are there. Until then the node answers disputes from its own disk.

**What failed.** Release 0.8.0 left the product alone, and had the test take a newer code twice at most. That hid the first symptom and not the second. Naming the
epoch of the last save in the code was considered, and would have let it cover a standby's saves.

## Reading the disk of a node that runs

`recover` also opened a running node's RocksDB read-only, which RocksDB leaves undefined. It now opens that as a secondary, and catches up once. A model read
the watermark for 15 s each way, beside a writer that flushed about twelve times a second:

| open | reads | older than what was written before | failed |
|---|---|---|---|
| read-only | 1,342 | 43 | 32 |
| secondary | 980 | 0 | 0 |

A folder at rest is still opened read-only, now with the option that stops at a gap between log files, as a start does. The decision is always made from that
reading, since `recover` stops the node first. `RocksCacheTest` has both opens.
