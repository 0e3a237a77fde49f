# Restarts on one busy core

**Problem.** On 100 small machines, a keeper of about 11 nodes took 160 to 197 s after a power cut to count again, against a goal of 10. Its nodes came back one at a time, 20 s apart.

**Our first guess was whole copies.** Its log showed none. The order and the even steps were those of the check of each node's records against their seal. **Our second guess was the signature
on each fetched entry.** In a local restart that was 3% of the CPU. The collector's log gave the stages: 8 s to read the whole log, 6 s to replay and store its end, 7 s more until the first node, and 112 s for the rest.
No profile covered those minutes, so what follows was measured on another machine, about three times as fast, and crowded.

## The check ran without the processor's help

The JDK uses AES and SHA instructions only in code from the optimising compiler, C2.

| for a record of 400 bytes | optimised | not yet |
|---|---|---|
| Its part of the digest | 1.2 µs | 49 to 69 µs |
| Sealing it, which only a node does | 2.1 µs | 21 to 43 µs |

C2 runs at a low priority, and on the small machines it was still at work minutes after the start. The floor is about 2.4 µs a record with its read, or 3 s for 1.2 million here, and 9 s there.

## What each change gave

| change | measured by | before | after |
|---|---|---|---|
| Leave out the log before the last checkpoint | Opening 1.1 GB of log, on one core, twice | 8.0, 9.3 s | 4.3, 4.0 s |
| Replay through a buffer | The same | 4.3, 4.0 s | 3.3, 3.2 s |
| Have the digest's methods compiled first | The check's CPU for 12,000 contracts, beside two busy loops, twice | 2.5, 2.5 s | 0.7, 0.7 s |
| | The whole start, by the clock | 17.3, 17.4 s | 10.9, 12.1 s |
| Leave peers alone while only the check is left | Probes a second for each log and peer | 10, and a dial whenever one was ahead | 1, and no dial |

The last shows only in those counts. Whole restarts of a keeper with 800,000 records took 14 and 20 s before it, and 18 and 15 s after, on a core of its own where packets are cheap.

## Not kept

| option | result |
|---|---|
| Vote for the node before the check has ended, by giving it `Acceptor.statusOfLog` | 13 s in one such restart. It would take the check off the path altogether, but a keeper promises to vote only with records that match their seal. |
| Start without the cache's profiles, so that C2's queue is short | The check took 2.4 and 2.0 s, as before. |
| The same compiler commands for a node | Its check fell from 21% to 12% of a start's samples in three runs, but the clock varied from 6 to 11 s either way. A node seals on the path of every save, where a thread that waits for the compiler would stall its parties. We did not time that. |

## A node's start

With 500 parties, the cache and one core, a node served after 6.5 to 9.8 s, and the core was never idle. So there is nothing to overlap. In one profile the compilers took 30%, the check of its records 19%,
its keys, TLS and API 16%, and loading its parties 11%. Listing its accounts walks 8,192 empty chains for each one, which is 2 to 4%, and is left to take.

On the small machines that start took 15 to 23 s, and the keeper beside it waits for it. **So neither goal of 10 s is met there by these changes.**

## After the run on 115 machines

There the slower keeper was started 14 s after its node. It took 11 s to its first line, 32 s more to its first node, and then about 14 s for each of eight others, smallest first.
The last of them had lost a second keeper, and so had no quorum until its turn. Nothing below has run on such machines.

### A node with no quorum goes first

A keeper already asks its peers for their status each second. If those that vote are no quorum without it, that log now interrupts the check of any other. The peers' word decides only the order.

One keeper held nine logs of 140,000 to 220,000 records, each with up to 40 saves a second. It shared a core with a busy loop, and had no start-up cache. The fifth and eighth by size had lost another keeper. The builds ran alternately.

| seconds from the keeper's start | by size | no quorum first |
|---|---|---|
| It votes for any node | 27.8, 20.1, 27.5 | 29.0, 28.2, 22.0 |
| Both of those nodes save again | 42.7, 34.1, 39.9 | 32.0, 31.1, 24.6 |
| It votes for all | 44.9, 39.4, 44.6 | 44.7, 47.1, 37.2 |

In one profile the check took about 4 µs a record, and a quarter of the keeper's CPU. The compilers took a third.

### A standby's machine is not idle

Keepers were placed before standbys, so the machine of the busiest hub's standby looked empty, and its keeper got over 20 nodes. A standby now counts as much as its node, and its machine is a last choice for that node's keepers.
We did not bar keepers from it, since a small network needs every machine. This has a test, and no timing.

### Who starts first

A node with 501 parties and 20,000 contracts shared one core with a keeper of four nodes, under 300 updates a second. Both had the cache, and were killed together. A script started them in the supervisor's place, and took the variants in turn.
The second process waited for the first to be ready, for at most 15 s.

| | the node serves, s | the keeper votes for all, s |
|---|---|---|
| **The node first, as built** | 25.8, 22.0, 22.8 | 47.6, 41.4, 39.0 |
| Both at once | 38.6, 29.4, 30.9 | 31.5, 23.0, 23.5 |
| The keeper first | 32.8, 31.7, 31.5 | 8.3, 8.2, 8.8 |
| The node first, with the keeper's compiler commands | 37.0, 22.2, 15.3 | 47.1, 40.5, 38.2 |
| **As built, in a second series** | 20.3, 14.9, 13.2 | 41.5, 37.9, 33.6 |
| The keeper's C2 at the usual priority | 19.9, 27.4, 17.8 | 37.8, 38.0, 36.5 |
| The node's C2 at the usual priority until it serves | 26.7, 23.8, 21.5 | 43.2, 38.1, 37.1 |

**We changed none of these.** The keeper first meets its goal of 10 s here, but costs the node 8 s and takes it past the 30 s that an update may take. That harms the node's parties at every restart, while a late keeper harms only after a second fault.
The keepers on 115 machines would also have needed far more than those 15 s. The compilers' variants gain nothing that stands out from the drift between runs.

### A false alarm

A node whose own check took over 5 s warned that no keeper answered, and suggested `keelrow recover`. It had not asked any yet. Those 5 s now count from the end of the check.

### What is left

**Both goals are still missed.** A node's check of its own records took a quarter of its first 12 s in one profile, most of it in AES without the processor's help. Native code for the digest would save most of that.
A keeper's check is near its floor, so only a digest that can be checked in parts would take it off the path.

## No digest at a start, in 0.9.0

**Problem.** On one core with a keeper and 80,000 contracts, a node served after 31 s and the keeper counted after 29. Over half of each went on the digest.

**What the digest was for.** RocksDB checks each block as it reads it, and each table's size and identity as it opens. What it misses is a whole table that a cut or damaged `MANIFEST`
no longer names, while a later watermark or checkpoint lives on: [store-1](bugs/store-1.md) and [store-8](bugs/store-8.md). That can be seen without reading a record.

| option | |
|---|---|
| Native code for the digest | Not built. The start would still grow with the book. |
| A digest in parts, each checked at its first use | Not built. It changes the seal, and a node loads all of its parties at once. |
| Vote or serve first, and check afterwards | No. A node would sign from old records. |
| A checksum of the `MANIFEST` | Not built. RocksDB writes that file when it likes. |
| For a node, a ring of numbered marks | Our first design. A small table that lies within one mark's span can go unseen, and an old one outlives the ring. |
| **For a node, a chain** | Each batch adds a key and deletes the last one's. A lost table loses a deletion, so two keys are left, and stay until a full comparison passes. |
| **For a keeper, a list of its tables** | It makes and merges every table itself, so it stores their names with each change. |

A start that finds either broken compares everything first, as before. So do the first start after an upgrade, and a keeper that lost power in the moment between a change of tables and its list.
Otherwise the comparison still runs, but later: a node's on a snapshot at the scrubber's pace, and a keeper's after its usual rest.

The chain had two holes, which [0.10.0 closes](checked-where-used.md).

**What it costs.** A flipped bit in the middle of a table used to be found before the process counted. It is now found by the first read of that block, or by the scrubber, so no record is used unchecked.
A bug that wrote wrong records to a node's own disk is found some time after its next start, and not during it.

A supervisor, a keeper of four logs with 330 MB of records, and a node of 300 traders with 80,000 contracts shared one core. All had the ahead-of-time cache, and their files were in the page cache.
The host was crowded. The keeper's log had a tail in the first row only.

| seconds from the supervisor's start | the node serves | the keeper counts for all |
|---|---|---|
| Before | 30.5, 31.9 | 28.5, 29.1 |
| **No digest** | 13.7, 13.6 | 6.9, 7.4 |
| And the node first | 10.4 | 20.3 |

**A wrong belief.** We took the node's head start to be in force. It had never been: the supervisor asked for the node's age before it had started it. Mended, it gave the last row,
since a node that has just begun to serve keeps the core busy. So it is gone.

**What is left.** Of the 13.6 s, the supervisor takes 1.6 and the keeper 3.7. The node's 8.3 are the compilers 2.3, loading its parties 2.4, the API 0.9 and the rest of its setup. Loading still grows with the live book,
since a party rebuilds its agenda and Merkle trees. Leaving out the cache's profiles or its checksum gained nothing that stood out from the noise, in one run each.

The digest also used to get AES and SHA compiled before a node's first save. We gave a restarted node the keeper's compiler commands, on one core under 1,300 updates a second and without the cache.
From 15 to 25 s after the kill the p50 was 285 ms against 1,150, in one pair of runs on a crowded host. That is too little to choose by. Both runs refused about 10,000 updates.
