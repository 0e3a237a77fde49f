# History in segments

## The problem

Events and request ids shared the live records' digest, so a node and each keeper read them all at every start. With 12 million such records a node took 30 s
and a keeper 34 s. The busiest hub would have 49 million by day 90. Older events went to an archive that no keeper held, and neither did any hold the audit
trail, so a standby would have lacked both.

## What was built

[The manual](../docs/internals/architecture.md#history) has the design. It differs from the first plan in six places.

| the plan | what was built | why |
|---|---|---|
| A chain of segments for each kind, whose head is in the live state. | One readable record for each segment, numbered with no gap. | A chain is learnt by walking it, so one lost segment hides all older ones, and none can leave from its middle. A keeper's store has no scan of its newest writes, but it can read numbers 1, 2, 3. A record takes about 90 bytes for 4 MB of history. |
| An orphan is deleted once a later epoch has saved without it. | It is deleted once its number is saved with another hash. | That is the same rule as for a retired one, and needs no epochs. |
| A readable header with a hash for each block. | One hash for the file. Each block is sealed like a record. | The seal's tag already checks a block, and only the node opens blocks. It compares a keeper's sample with its own file. |
| An index of request ids. | A second RocksDB with the records themselves. | Lists of contracts need a scan in order of address across all segments. A filter for each segment would cost a probe for each on every command, and a table on the heap 8 bytes an id. The price is a second copy, at the node only, of what expires in 90 days. |
| One entry lists a segment and deletes its records. | The listing comes first, and each party then deletes what has not changed. | Requests and contracts can change, and only their party knows of a write that is not saved yet. One entry would have needed a lock across shards. |
| Finished requests are packed. | So they are, but an open's goes with its ended contract. | An open's record stays pending for good, since its outcome is the contract. |

## Wrong guesses

- **That any old request could be packed.** A party writes an outcome only into a record that it finds. On an empty disk, mail goes on before the
  history has come, so a packed pending request would lose its outcome, and its repeat would run again.
- **That only commands need to wait.** The ids of the other end's spent asks are request records, and an ended contract is what keeps its terms from being
  opened again. So a party also drops offers and asks until it has them, and their senders repeat.
- **That a packed contract stays packed.** A claim on it writes it again, but its terms are written only once. The next start would have found a live
  contract whose terms were in a segment. It now brings them back.
- **That a list could read the segments first.** A record that moved in between would be in neither. Lists and the audit trail read each stretch of
  live records first. Events have numbers, so they notice a gap and look again.
- **That nothing takes an id while commands wait.** A mark gets its record only when later ones push it out of its contract's. If its client had since
  reused the id, that record hid the packed one, whose repeat was refused although it was done. Such a mark now also gets its second id, and hides nothing.

## Bytes

These are for one renewal at a hub, which is three events, as `HistoryBench` makes them: random leases, 4,000 channels and log-uniform amounts.

| form | bytes | CPU to deflate |
|---|---|---|
| The events alone, without the 1.4 records' keys and tags | 148 | |
| Those, deflated | 64.0 | |
| Each lease's hash once, and no numbers | 75.5 | |
| That, deflated at level 1 | 54.4 | 2.9 µs |
| **That, at level 6** | **51.6** | 4.4 µs |

The floor is about 40 bytes, of which 32 are the lease's hash. Zstandard could therefore save a fifth at most, and would be one more native library, so it was not
tried. A table of hashes shared between segments would save most of the 32, but a lost segment would then spoil later ones.

With about 57 bytes of key and tag for each record, 0.6.0 kept about 850 bytes for a renewal in four copies. Five copies now take 260. In that ratio the
market's terabyte a year becomes about 300 GB. That is arithmetic: the ends' events also have their contracts' hashes, and deflate less.

## Starts

`HistoryBench` ran `scenarios/old-hub.toml` at a scale of 0.05, which is 19,500 leases, and added 9 million renewals. Those are 464 MB of segments, and would have
been 12.6 million records. All eight processes shared three cores of a busy machine, with no AOT cache. Times are seconds from the launch, in three runs.

| | with that history | until it has all of it | 0.6.0, with 12 million records, in another run |
|---|---|---|---|
| The hub serves after a kill | 4.8, 5.0, 6.0 | | 30 |
| On an empty disk | 5.8, 9.1, 6.1 | 11.9, 14.7, 11.3 | 86 |
| Its keeper votes after a kill | 4.1, 3.5, 3.6 | | 34 |
| On an empty disk | 7.8, 9.5, 10.8 | 22.2, 26.6, 14.9 | 67 |

A build ran beside that run's starts with no history, which spoilt the comparison. A second such book, with no history, served 6.3 and 5.7 s after a kill.
One run with 1,170 leases took 4.5, 3.8, 2.8 and 3.0 s with no history, and
3.9, 4.4, 2.6 and 3.4 s with a million renewals. The full size, of 390,000 leases and 36 million renewals, has not been run.

The benchmark writes segments directly, at 130,000 renewals a second. So it does not time the deletes that follow packing, or a start among their tombstones.
Its history has no requests, whose index an empty disk must rebuild before it takes commands.

## What checks it

`SegmentSimulationTest` runs the shipped `Copies` inside the log's simulation, with rival nodes, a kill at any call, lost and damaged files, and a liar that stores
nothing. The loops around `Copies` are imitated there, and so run only in `SegmentsTest` and, on real processes, in `HistoryTest`. Five mutations of `Copies` and four
of the party are listed with the others. The party's random schedules do not pack.

A drill of `life.toml` with leases of 16 s packed 40 segments under load, while a hub and a keeper lost their disks. Its audit of 15,011 operations was clean.

The index has RocksDB's checksums, but no digest. A lost table takes its segments' marks with it, and those segments are then read again.

A second model's review found that a change of keepers waited only for the segments on the node's own disk, and only for those of the last survey. A node on an empty
disk could so have let go of the only holders. `SegmentsTest` has both cases.

## The details in 0.7.0

1. The node syncs a new segment at a quorum of its keepers.
2. It saves a record that lists the segment's number and hash. Keepers can read those records, so they can check any copy.
3. Its parties delete the packed records, unless they have changed since. After a crash in between, they are deleted later.

The node, its standby and each keeper fetch whatever listed segment they lack, the newest first. They read their files again about once an hour for each
gigabyte, and replace a damaged one. Twice a minute the node asks each keeper for a sample, and sends it what it lacks. No keeper leaves the node's list until
a quorum of the new list has every segment.

A keeper votes before it has its history. So lost disks add up until no process warns of `history_missing`. A segment outlasts the loss of fewer than
a quorum of keepers' disks, or one fewer beside a liar. Keepers do not defend a packed contract or lease, which can move no more money.
