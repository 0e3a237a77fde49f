# A replica's memory goes by what is live

## The problem

The ledger can never forget a lease. Its verdict stops a second hand-off, a proxy in a closed channel may be paid years later, and a member who was away
needs its last status. Release 0.6.0 kept each as decoded objects, 1,210 bytes in all. After 2.4 million, which is six large exits, 2,806 of 3,072 MB were
live at every replica at once. A hub's snapshot of statuses then held the lock that blocks need for 3 to 4 s.

## Options

Only the last was built. The others' figures are arithmetic, for 10 million leases.

| option | why not |
|---|---|
| Encode them, and leave them on the heap | About 3 GB. |
| Keep only a set of used addresses | A late `PayProxy` needs the terms and the verdict, and an absent member needs the status. |
| Keep them in Raft's snapshot file, with an index that each start builds | It needs no new way to copy or mend anything. But each snapshot would write 2 GB, and each start would read that three times. |
| Make RocksDB the truth | Its files differ between replicas, so comparing or copying them takes a scan. After a crash it is ahead of the snapshot that the replica starts from. |
| Immutable segments, with a filter for each | Every new hand-off is a look-up that finds nothing, and would ask hundreds of filters. |
| **Immutable segments that the state lists by hash, and RocksDB as a disposable index** | |

## The design

A record is *finished* when it has no window and holds no money. After a block, once there are 16,384, they are sorted, stripped of their signatures and
written as a segment. The archive has the signatures. A finished record that changes again is back on the heap, and a later segment hides its old copy.
So "finished" need not mean "final", and no rule had to change.

- **Replicas compare everything**, since the state holds each segment's hash. Snapshots and the archive's states stay small, and an export takes the
  segments along.
- **Missing, old and damaged are one case**: a file with that hash is wanted, and any replica can give it. Until then the replica applies nothing.
- **The index holds only hints.** Each names its segment, and a look-up ignores those that its own list lacks. So an index that is ahead of the
  snapshot is harmless. A segment goes in as one batch with a marker, so the index needs no log. On any error it is deleted and built again.
- **Nothing moves while an earlier release's log is replayed.** Replicas start that from different snapshots, and would cut different segments.
- **A start does not wait for other replicas while it opens its log.** It is not listening yet, so three that each lacked a file would wait for ever.
- **Judged pots stay on the heap**, encoded. On disk, each release at a month's end would be a random read on the thread that makes blocks.

A follower's snapshot now copies two arrays under the lock, and is filtered, read and encoded a part at a time on another thread.

## Results

[Another page](figures-of-0.8.0.md#an-old-ledger) has the final figures. These are the steps, each from one run of `LedgerAgeBench` on 3 crowded cores, with one or
two exits of 400,000 leases.

| change | before | after |
|---|---|---|
| The queue is kept encoded: the most heap that was live, with the bench's own | 755 MB | 626 MB, of which some is owed to compact object headers |
| The same: the longest hold on blocks for an image | 463 ms | 73 to 113 ms |
| Open windows are copied as an array: that hold | 113 ms | 26 ms |
| The feed of recent blocks keeps 64 MB, and not 128: the heap left over a new replica's | 207 MB | 111 MB, after 25 exits |
| A snapshot is due after 4 s of applying: a restart | 52 s, and over 60 | 10 s, after 25 exits |

The last three results are from the long run, which had the parallel collector and less crowded cores. It read 182 MB for the new replica, which is more than at its
end. So the manual gives the 56 MB that the serial collector showed.

## Wrong guesses

- I expected the finished records to be what slowed a restart. It was the log. A snapshot was due by entries and bytes, but the entry that makes a block has a
  few bytes and can cause a second of work. The limit is in CPU time, so that a crowded machine does not add snapshots to an exit.
- I expected the leases to be what held the lock for an image. It was a look-up for each queued item, and then a walk through the map of open windows.

## What is left

- A node or keeper is still sent every finished lease of its accounts at each start. It should ask only for those that it has records of.
- A replica with an empty disk copies and indexes all segments before it answers, and that grows with the ledger's age. It was not timed at size.
- A block waits while a look-up or a move waits for the disk. Look-ups were timed only from the page cache.
- Live pots take about 650 bytes each by arithmetic, so the pots of three large exits at once need more than 1 GB.
