# What a keeper spends: merges, then wake-ups

**Problem.** The three keepers were meant to use one core together at 20,000 updates a second. On a book of 1.5
million contracts each used 1.4, on a machine that other work kept busy:

| one keeper, by thread | merges | write-behind and flush | network | sync |
|---|---|---|---|---|
| While the book opened | 0.72 | 0.52 | 0.25 | 0.17 |
| At 20,000 updates a second | 0.48 | 0.11 | 0.47 | 0.32 |

A sample of its files showed why. Leases were 65% of the bytes and contracts 21%, and their keys interleave, so
rewriting contracts rewrote every lease.

**Choice.** Avoid the work.

- Contracts live in other column families than leases, and a family merges only when it has 16 files.
  That was [later replaced](keeper-writes.md).
- There is no memtable. Writes gather in a hash table of reused arrays, and go to RocksDB as sorted files.
- One thread reads, syncs and replies. Everything that costs time for each write is on another.
- The next log file is renamed or filled in the background, so a sync never waits for the file system's journal.
- The third keeper gets its entries every 20 ms while the other two keep up. This was [later undone](short-waits.md).

We did not build the alternative of making the log the store. Its index would have taken about 16 bytes of memory for
each of some 18 million records.

**Options.** `KeeperBench` with 4 nodes and a million records, at 20,000 updates a second. One run each, all six
processes on 6 cores, with a load average of 60 to 95 on the other cores and the same disk. Runs of one build differed
by a third in CPU and several times over in p99, so only pairs from one sitting are shown.

| | cores of each keeper | of the nodes | p50, p99 ms |
|---|---|---|---|
| Every entry to all three at once | 0.42, 0.41, 0.41 | 0.81 | 7.7, 18.3 |
| **The third every 20 ms** | 0.35, 0.36, 0.27 | 0.65 | 8.4, 83.2 |
| The same again, for 18 s | 0.42, 0.41, 0.24 | 0.68 | 7.2, 12.1 |
| *Second sitting* | | | |
| Direct writes to the log (`alternatives/keeper/DirectLogFile.java`) | 0.54, 0.55, 0.43 | 1.10 | 10.1, 21.2 |
| **Writes through the cache** | 0.49, 0.49, 0.35 | 0.98 | 9.4, 19.9 |
| Direct writes, and a sync every 2 ms instead of 1 | 0.39, 0.39, 0.36 | 0.93 | 12.6, 58.7 |

The goal is not met. What remains is the network thread, 0.4 of a keeper's 0.5 cores, half of it in the kernel. The
bench's store is too small to show merges. In a full-size run, half way through the book, two keepers used 1.0 and
1.2 cores, of which merges were 0.34 and 0.54. The whole system's disk after the book fell from 30.3 to 27.9 GB.

**Wrong guesses.**

- In a loop of 16 KB writes a direct sync took 110 µs of CPU against 150 to 166. In a keeper it saved nothing, and some
  file systems refuse it.
- Sorting a stage through one small object a record gave pauses of 7 to 12 ms. It now sorts numbers.
- We expected less memory. A keeper with a 768 MB heap was still resident at 1,050 MB, since huge pages kept the whole heap in.

## The keepers alone, at 0.2.0

One run of `KeeperBench` before the [shorter waits](short-waits.md), at idle priority with a load average near 130.
Three keeper processes hold a million records of 4 nodes that only save. An update is three saves in a row of 350 bytes.

| | cores of each keeper | p50 | p99 |
|---|---|---|---|
| 20,000 updates a second | 0.35, 0.35, 0.32 | 22 ms | 50 ms |
| the same, with a keeper down | 0.35, 0.00, 0.44 | 39 ms | 72 ms |
| while it restarts and catches up on 10 s (11 s) | 0.59, 1.23, 0.41 | 38 ms | 76 ms |
| while it copies everything to an empty disk (24 s) | 0.40, 0.78, 0.36 | 45 ms | 107 ms |
| 100,000 updates a second | 0.77, 0.77, 0.87 | 117 ms | 301 ms |
