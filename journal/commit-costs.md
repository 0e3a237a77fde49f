# What a commit costs, and what it must

**Problem.** A commit cost 3.1 ms of CPU across the system whatever it held, against 0.56 in a skeleton with three keepers. With the fourth keeper,
20,000 updates a second took 575 µs each, with a p50 of 13 ms and a p99 of 33. The goals are 300 µs, 3.5 KB of disk, 10 and 25 ms, and a p99 of 50 ms at
100,000 a second. **The changes here do not reach them.** [The node's store](node-store.md#leases-channels-and-their-hashes-stay-too) has the largest gain.

All figures are from a virtual machine with 32 AMD EPYC cores. Unless a line says otherwise, they are from five of its cores while other work kept the
rest busy, and the same work then varied by half from one minute to the next. Variants that ran *at the same time* agreed within 2%.

## Where it goes

One profile of `short-exit.toml` on all cores, before these changes, gave these µs for an even update. A traders' process spent 398 in all.

| | for each commit | for each record |
|---|---|---|
| The nodes' network thread: sockets, TLS, the entry's signature, mail | 38 | 5 |
| Sealing and the digest | | 27 |
| The node's store, RocksDB and `last-save` | 2 | 29 |
| Four keepers' network threads and syncs | about 34 | about 8 |
| Their stages and sorted files | | 29 |

So records cost more than commits even at this rate, which we had not expected. In the exit, reading, sealing and storing records were about a quarter of the nodes' CPU.

## Roofline

| | floor | spent |
|---|---|---|
| A write of 8 KB and its sync, in a C loop | 80 to 120 µs | |
| One entry at one keeper: that, two socket calls and a wake-up | about 190 µs, by adding up | 280 to 350 |
| One commit at the node: four frames out and in, their wake-ups, and a signature | about 400 µs, likewise | 590 to 720 |
| A commit | about 1.2 ms | 1.7 to 2.1 |
| Keepers' logs for an update: two writes of the 190 bytes that change, four times | 1.5 KB | about 5, and 0.8 of pages written again |
| Keepers' sorted files and merges, on the full book | 0, if the log were the store | about 4.5 |
| The nodes' RocksDB, on the full book | 0 | about 3.3 |

The commit's rows are from one node and four keepers in one JVM, with an entry of 1 to 30 records every 9 ms. About two thirds of that was in the kernel.
This file system has no journal, and a sync makes three trips to the device: the data, the inode's new time, and a flush. The last two rows are from
benches of each store, scaled to today's records. **While an update writes its record whole three times, the logs alone are over the goal for disk.**

## What did not help

| trial | result |
|---|---|
| Netty's epoll transport | 1,716 µs a commit against 1,711, at the same time. With no pause between commits it saved 8%. |
| Its pooled allocator, no leak detection and fixed read buffers | 1,719 against 1,711 |
| [Direct writes](alternatives/keeper/direct-writes.patch) of the log and the sorted files, and a mapped read to cache those | In `DiskBench`, 6.4 and 8.4 µs an update against 6.3 and 7.5. In a C loop they had saved two thirds on 256 KB. |
| Eight other merge policies for the node's RocksDB, at a 32nd of the size | The present one wrote 548 and 1,267 bytes for a rewrite on two books. The best other wrote 552 and 1,116, in 12% more room. |
| Dropping all but the last write of a key in one commit | Not built. In a trace of 8,400 opens and their exit, under 1% of the rewrites of channels, leases and contracts came within 4 ms. |
| Storing a record's answer apart, so that it is sent only when it changes | Not built. It was 38% of an exit's bytes, but nearly all in leases, which an exit should not write at all. |
| Syncing `last-save` less often | Not kept. It is 1 to 2% of a busy node, and the note would catch less after a power cut. |
| The log as the keeper's store | Not built. On paper it saves a third of an update's bytes and 3 to 7% of its CPU, for an index on the heap that grows with the records. It is the largest step left. |

RocksDB's file writer drops its file from the page cache, and Java cannot turn that off. So a keeper reads each new file back, which is a quarter of the
CPU of writing it. Leaving that out would only move the read to the merge, or to a dispute. [Mapping each part as it is written](alternatives/keeper/mapped-files.patch)
makes the system spare it. Side by side in `DiskBench`, that read 297 MB for 572, but the writing took 12 to 16% more CPU, so it was not kept.

Some small things were kept and not timed alone. An entry is encoded once and not for each keeper. A command no longer takes the log's lock to count
keepers, which was 0.6% of a node. A keeper reads an entry's list of keepers only when it needs it, which was 5% of its network thread.

## The pace

One run on all 32 cores switched the settings every 4 s at 20,000 updates a second, and tried each twice. Nothing else ran in the machine, but its host
was busy: a save took 1.8 to 6 ms, and the median followed that more than any setting. Each cell has both periods.

| | the crews' cores | network threads' cores | a save, ms | p50, ms |
|---|---|---|---|---|
| As it was: a gap of 1.5 saves, and input waits for the next commit | 8.2, 8.6 | 2.8, 3.3 | 3.0, 1.8 | 27.7, 17.5 |
| A gap of 3 ms | 8.1, 8.4 | 3.0, 3.0 | 2.5, 2.5 | 22.8, 20.6 |
| And input is begun at once | 8.0, 8.2 | 2.9, 2.9 | 2.4, 2.2 | 19.8, 19.5 |
| And a commit does not wait for turns | 7.8, 8.4 | 2.9, 3.2 | 3.8, 2.3 | 29.9, 21.5 |
| *That row, with:* a gap of 2 ms | 7.4, 8.9 | 3.1, 3.8 | 3.2, 2.1 | 27.1, 18.6 |
| a gap of 4 ms | 7.9, 8.6 | 2.8, 3.0 | 3.6, 1.9 | 29.3, 21.5 |
| all nodes committing on one beat, to share syncs | 8.2, 8.1 | 3.2, 3.2 | 2.7, 2.3 | 20.6, 21.0 |
| one keeper getting six entries at a time | 7.8, 7.8 | 2.7, 2.8 | 4.4, 3.8 | 29.4, 29.0 |
| another thread woken after 1 ms, not 0.2 | 7.4, 7.5 | 2.9, 3.1 | 3.6, 1.8 | 27.8, 19.0 |

**Wrong guess.** We took the pace for the main lever. Doubling the gap saves at most 0.8 cores of 15, and costs 2 to 3 ms. So the gap stays as it was.

**Choice.** A crew of several threads begins input at once, and wakes another thread only after 1 ms. The last row had 5,500 to 6,800 wake-ups a second
against 7,700 to 10,700, and a thread that stays awake runs warm. A commit still waits for turns. At 50,000 a second, beginning at once with a gap of 3 ms
had a p50 of 65 ms against 95. The chosen mix is no row of the table, and two noisy periods are weak evidence.

## Big work beside small

**A nicer crew did not show a gain.** In a full-size exit, the network threads of hubs, traders and keepers each waited for a core for about two fifths
of the time. So we [ran the crews five steps nicer](alternatives/nicer-crew.patch) than the rest of their processes. In an exit of 5,500 leases on five
cores, other updates then had a p99 of 952 ms against 325. That is one run each, and the machine was busier in the first, so it proves little. But a crew
then also gives way to compilers and the ledger. It was not kept, and deserves a run on idle cores.

**The backlog does not fill the log.** Keepers are sent 2 MB at a time, but a node queues 32 MB before it stops. With slow or distant keepers an exit
could fill that, and updates would wait behind it. Beyond those 2 MB, an engine's backlog now waits while it has over a third of the unsaved writes. Stopping it outright would let a flood of
input starve hand-offs. It does not wait when there is no quorum, since some of its work needs no save. The simulator passed 600 schedules
with every log always congested. No drill here filled 2 MB on purpose, so the gain is argued and not measured.

**A spare thread seals.** Sealing was 14% of a hub's turns in an exit. A shard with more work to do hands a batch of 24 writes or more to a thread that
sleeps. Always handing over would add a wait in the crew's queue to every save of a full node. What this gains for one hub was not measured.

## What a rebuilt store could still gain

A later profile, of whole-book fixings on five busy cores, was as flat. Signatures were 37% of a traders' process, the rest of the parties' turns 22%, sealing 6%,
and the store 9%. Profiles from machines with one core had the same shape, with more in sockets. **None of the designs below was built.** The gains are from earlier
throw-away trials on 0.6.0, from 632 µs. Together they are 13%, which would take 485 µs to about 420, against a goal of 300.

| design | gain | what it needs |
|---|---|---|
| Sealing a batch as one | 39 µs | Keepers store, copy and digest single records. So it needs the next two, and a new proof that a copy is whole. |
| Writing only what changed | 8 µs, and two fifths of the bytes | A record's ciphertext changes throughout, so a keeper cannot apply a change. It would keep chains, until the node wrote the record whole. |
| The log as the keeper's store | At most 25 µs | An index, its own compaction, and a migration. |
| No RocksDB for contracts | 12 µs | A killed node would fetch its whole book from its keepers. |
| A mark in a small sealed record, beside a contract's that stays as it is | Over half of the bytes, on paper | Keepers would defend no mark at all, which weakens a promise. |

**Signatures.** An update makes two and checks two, and each is needed. An end that skipped its check would revoke the base for a version that it might not be able to claim.
In a warm loop one is made in 9 µs and checked in 37, so their floor is 92 µs. In the fixings they took about 130.

| trial, side by side | result |
|---|---|
| Bouncy Castle's check, with the key decoded once | 93 µs against 37 |
| Keeping the ECDSA engine that signs entries | 3 µs a commit |
| 8 KB synced by `fdatasync`; `O_DSYNC`; `O_DIRECT` and `fdatasync`; both flags | 186, 184, 170 and 168 µs of CPU, and 0.72 to 0.74 ms each |

## A second sweep

[This patch](alternatives/pace-sweep.patch) switched the settings every 4 s, at 20,000 even updates a second on 400,000 contracts. It was one run with no audit, on
32 idle cores of a busy host. Each cell has the three periods.

| | cores | p50, ms | p99, ms |
|---|---|---|---|
| As it is | 10.2, 11.2, 10.5 | 18, 19, 17 | 40, 54, 32 |
| A stream's replies gather for 0.4 ms | 10.4, 10.7, 9.7 | 32, 18, 13 | 69, 44, 23 |
| Another thread is woken after 0.2 ms, not 1 | 11.5, 11.8, 10.6 | 17, 21, 15 | 62, 47, 34 |
| That, and input waits for the next commit | 11.0, 12.1, 10.4 | 20, 22, 13 | 64, 54, 168 |
| That waking, a gap of one save, and no wait for turns | 10.7, 11.7, 11.3 | 27, 14, 13 | 89, 68, 38 |
| [Joint versions](joint-versions.md) | 15.4, 14.9, 12.3 | 26, 17, 12 | 60, 62, 60 |
| Those, with the earlier waking | 13.7, 13.4, 13.6 | 14, 11, 12 | 59, 68, 61 |
| And a gap of 2.5 saves | 12.9, 12.8, 12.9 | 14, 14, 12 | 50, 34, 22 |

No row meets the goal for CPU or for the median, so nothing changed. Gathered replies looked cheaper, but in five more pairs of periods on five cores the API's
threads took 0.28 to 0.30 cores with them, and 0.22 to 0.31 without.

The same run marked its whole book in 7.5 s at the p99, which would be about 28 s for 1.5 million. The p99 was 357 ms at 60,000 updates a second, and 2.4 s
after six seconds of 100,000. The parties' threads then had 16.6 of the 25.3 cores.
