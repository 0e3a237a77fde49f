# Four lines of the peak, and the bursts behind them

**Problem.** On a quiet host `peak.toml` met all its lines but four. Updates had a p99 of 170 ms during the exit and at 100,000 a second,
against 50. The book took 32.7 GB of disk against 30, and memory was 24.1 GB against 24.

**How we knew.** A scratch build logged every slow update, save, sync and turn, on one time line with the collectors' pauses. One sampler read the
disk's counters every 2 ms. Another read each thread's CPU every 100 ms, and folded five blocks over each other.

| what we saw | cause | change |
|---|---|---|
| In the exit the machine used 28 cores for 0.6 s after each block, and 9 to 14 for the rest. | Every keeper read the block's 90,000 records at once. Every hub took in its statuses at once, and its repayments reached the traders as urgent mail. | Keepers and shards spread a block's work over three quarters of the block time. They rest only while they are ahead, and answers do not wait. |
| All three keepers paused for 80 to 260 ms, every 6 s and often together. | Entries outlived the small young generation, and the serial collector then compacted the whole heap. | G1, for a small heap that has more than two cores. |
| At 100,000 a second, syncs waited 15 to 100 ms behind reads of 40 to 190 MB. | RocksDB's file writer drops its file from the system's cache. A merge then read ahead 8 MB in each of dozens of files, in three keepers at once. | A keeper reads each new file back at once, which puts it in the cache. |
| Bursts of 90 MB of writes. | A stage was written slowly until the next was half full, and then at full speed. | It is written half as fast again as the next one fills. |
| Each keeper had 450 unmerged files when the book was open, and 1 GB waiting to be deleted. | Merges were held to 128 MB a second, and the book opened faster than that. | They go twice as fast while a family has over 40 files. Contracts' families merge at 32 files, not 16. |
| One replica took 1.2 GB with 80 MB live. | G1 grew its young generation after one slow pause. | The drill caps it. |

**Runs.** The full book and then the phases of `scenarios/tails.toml`, one run each. **The host slowed by a third between the third
and the fourth**, as the cores of even updates show, which none of these changes touch. So only rows on one side of that can be compared.

| build | even updates: cores | book: s, GB | memory, GB | 100,000 a second: p99, ms | exit: p99, ms | repaid, s |
|---|---|---|---|---|---|---|
| Before | 6.2 | 121, 32.4 | 24.1 | 84 | 183 | 42.8 |
| Keepers spread their reviews and use G1; an eighth of the threads for the backlog | 5.9 | 130, 30.8 | 23.5 | 61 | 117 | 43.7 |
| And even stage writes, and less read-ahead; the disk was slow, and a profiler ran in the exit | 6.1 | 121, 32.4 | 23.2 | 190 | 146 | 42.5 |
| Shards spread their statuses instead of using fewer threads; files read back; merges that hurry | 8.0 | 149, 27.3 | 23.5 | 139 | 161 | 44.7 |
| And 32 files, and the replicas' cap | 8.4 | 170, 27.9 | 22.9 | 113 | 917, from 4 s of syncs at 70 to 350 ms | 44.4 |

A slower book also lets merges keep up, so the last two rows do not prove the gain in disk. The keepers had no full collection after the first row.
Two tries at alternating runs of the builds before and after ran out of time on crowded hosts, so **the gain from spreading a shard's statuses is not shown**.
In whole runs of `peak.toml` the exit's p99 was 170 ms before, on the quiet host, and 173 and 174 ms after, on slow ones. Earlier builds on slow hosts had 0.3 to 2.3 s.

**What it costs.** The last block's repayments come about a second later, so the exit is 2 to 3% longer. A hand-off can leave three quarters of a block later.
Up to 1 GB more of old values waits for a merge in each keeper.

**Wrong guesses.**

- We had blamed writes and deletions for the stalls, [rightly at first](disk-stalls.md). What was left was reads, on a machine with 70 GB of free memory.
- `compaction_readahead_size` changed nothing, at 2 MB, 128 KB or 0: a merge of 188 MB took 100 to 113 reads each time. The kernel's own read-ahead ruled.
- Fewer threads for the backlog left the burst as it was, since most of it is the mail that the backlog sets off.
- We hoped to save disk by compression. LZ4 takes 16% off a trader's records and 4% off a hub's, which are mostly signatures.

**Not met.** Both p99s are still above 50 ms. At 100,000 a second, three keepers and four nodes move 1.5 GB a second through one disk. In the exit, the first blocks run
code that the compiler has not seen, and a trader's young collections take 25 to 35 ms.
