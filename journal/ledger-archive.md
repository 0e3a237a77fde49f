# The ledger's archive

**The problem.** Replicas kept an hour of blocks, and postings in a sixteenth of their heap. A node that was off for longer booked its money late
([ends-3](bugs/ends-3.md)), and nobody could check the ledger. The archive had to survive old, empty and damaged disks, not delay blocks, and cost a start
and the heap nothing as it aged. [Another page](figures-of-0.8.0.md#the-archive) has the figures. Only the chosen design was built, so the others lost by
reasoning and not by measurement.

## Where it is stored

| option | for | against |
|---|---|---|
| Never purge Ratis's log | No new store | A start reads the whole log. A replica that gets a snapshot never has the entries before it. Most entries are empty probes. |
| RocksDB, keyed by account and height | The index is free. | One bad table sets the whole store aside, so one bad byte at each replica could lose everything. Gaps need bookkeeping of their own. |
| Files of blocks, each with an index | A file is mended alone. | A query opens every file of the absence. A block can hold hundreds of megabytes, and snapshots fall in the middle of blocks. |
| **One stream with the same bytes at every replica** | See below. | Its layout is frozen for good, and a list of postings is read backwards, at random places. |

The stream's length is part of the replicated state, so a replica that gets a snapshot goes on writing at the right offset and leaves a hole. A record's
checksum covers its offset. A hole, a deleted file and a flipped bit are then one case: the record does not read, so it is read at the same offset
from another replica. That one rule is why a replica answers in full before it has copied anything. It also lets a client carry a cursor from one
replica to the next, and lets three replicas with damage in the same file mend each other.

Each posting points to its account's one before, and the heads are in the state, one for each account. So there is no index, and an account that
nothing happened to has no gap even after old blocks are deleted. Blocks form a skip list. The bench's live heap stayed at 18 MB from 354 MB of archive
to 615.

## When it is written

Syncing each block would put a second sync on every block's path. The log already holds the same facts, so the archive is written by its own thread and
synced only before a snapshot lets the log be purged. A start replays the rest.

My first plan was to write only what a majority had confirmed. But a start replays its whole log before anything is confirmed, which would have held up
to a snapshot's worth of bytes on the heap. Bytes are now written at once and shown only when confirmed, and a start cuts back to the last confirmed
offset. Otherwise a block that a faulty replica made alone would stay in its files, with a good checksum, once a snapshot had stepped over it.

## What was left out

- Statuses are not stored, only their hash, since a replay gives them again.
- The postings of 0.6.0 differ with each replica's heap, so they cannot go into the stream. They stay in snapshots, and no longer grow.
- I first meant to archive only what the queue took. But a refusal as `OVERLOADED` may already have extended an expiry or evicted something, so a
  replay needs those too. Nothing charges for either kind unless it reaches a block, so they need [a quota](bugs/archive-1.md).
- A replica at first copied history until its disk was full, and then exited, where 0.6.0 would have run. It now leaves a gibibyte for new blocks.

## When the dates cannot be had

If only an absent replica may have a posting, the others say so, and do not call it a gap. A node waits 20 s and then books `or_earlier`. Waiting for
good would give exact dates, but the ledger is making blocks meanwhile, and a node that has not started meets no deadline.

## The details in 0.7.0

| what happens | what the replica does | what you do |
|---|---|---|
| It comes back on an old or empty disk, or catches up by a snapshot. | It serves at once, and reads what it lacks from the others. It warns of `archive_filling` until it has copied that, which it does only while 1 GiB is free. | Let that end before you empty or replace another. |
| A file is damaged or deleted. | It reads those records from the others. It checks its own disk at 8 MiB a second, and mends what it finds. | Check that disk. |
| Only a replica that is away may have some blocks. | An export of them exits with 4. A starting node waits 20 s, and then books that money as `or_earlier`. | Start that replica. |
| No replica has some blocks. | It warns of `archive_damaged`, and refuses to export them. | Copy that segment's files from a backup to any replica. |

History is deleted in pieces of 16 MiB or more, once all of a piece is `archive_days` old. An export outlasts the loss of any one replica. It starts
at the last state that the replicas kept before `--from`, so it may have earlier blocks than were asked for.
