# Ratis under slow disks and damaged files

## The problem

A model's review of 0.4.0 lost an acknowledged entry with one slow disk and two elections, and stopped the
ledger with one damaged byte. Our tests had killed, paused and rolled back replicas, but none had
held up a sync or changed a byte. We read Ratis 3.3.0's source for both kinds, and wrote
`RandomFaultsTest`, which mixes them with elections, one-way cuts, late messages and restarts.

## Slow disks

| fault | how we knew | remedy |
|---|---|---|
| An append counts as a repeat if one in flight starts at the same index, and is acknowledged unwritten. | The review; `SlowDiskTest` fails on 0.4.0. | One append or snapshot enters Ratis at a time. |
| The term is checked before the entries are added. A vote in between overlooks entries that are then acknowledged to the old leader. | From the source. The test shows that 0.4.0 acknowledges after such a vote; we did not provoke the loss itself. | The term is checked again after the sync. |
| A leader whose disk stands still commits nothing, and its heartbeats keep it in office. | No write for 60 s in the test on 0.4.0. | After 5 s it sends nothing more, and does not stand. |
| A heartbeat with no previous entry commits entry 0 unchecked. A follower with a stale one then never catches up. | One fresh start in the random test hung. Many fresh starts at once showed this state; `SlowDiskTest` now makes it. | The commit index is capped at what the append compares. |
| A snapshot that arrives while the last one is loading is never loaded. | From the source only. | It is refused until then. |

The review had tried turning off Ratis's "compose" setting, which acknowledges before the sync, and
letting in one append *with entries* at a time. We hold heartbeats back too. By the source, a heartbeat's
previous entry may match one that is only in flight, which would commit the stale entry at that index.
It costs nothing, since a leader sends one call at a time anyway.

The tests stall a disk by putting a task that waits into the queue of Ratis's log writer. That needs no
native code, but it holds up the write as well as the sync.

## Damaged files

On 0.4.0 a damaged snapshot or `raft-meta` stopped the start with a stack trace. A damaged `.md5`
left a replica that ran with nothing applied. `raft-meta.conf` has no checksum, and one byte there
changes who the replicas are. A leader with a bad snapshot could never fill an empty replica.

We weighed three answers to damage that is found at a start.

- **Stop, and tell the operator.** Of three replicas, one that is down blocks every other restart. Kept only for a ledger of one.
- **Start empty, like a wiped disk.** Simple, but it throws away knowledge. Two replicas that did so at
  once would elect a laggard, and three would start again from the genesis in silence.
- **Start empty, and remember it.** Chosen. The old folder is renamed, and while it exists the replica never
  stands. Our first thought was that it should not vote at all. Then a full stop with one damaged byte
  never ends, because [one vote in doubt is struck out](ledger-old-disks.md) and only two are left. So the first
  damaged vote serves as the one that is struck, and a second never counts.

A byte damaged in the open log file looks like a torn write, and Ratis cuts the log there. The
replica now knows better if the cut is below the last entry that it [showed to clients](replica-digests.md).
We keep one snapshot and not two: the log before the newer was purged, so the older could never be used.
A running replica has its whole state in memory, so it mends a bad file with a new snapshot. It reads its files
with a pause of 200 times the reading, between 3 s and 5 minutes. The page cache can hide damage from that; a start finds it then.

## Evidence

Of 16 seeds, 9 failed on 0.4.0. After the changes, 495 of the first 496 passed. In the other, the faults left no
quorum for as long as the writers ran, and the test wrongly demanded an acknowledgement. It now
requires that every writer is served again after the faults end. That stricter test failed 116 of 600 seeds, where an append that met a
closing log killed its thread. With that mended, 1 of 500 hung at its start, most likely on entry 0 as above, and the logs showed
a race in Ratis's search for its first snapshot. With those two mended, all 500 passed.
We also started 70 fresh groups of five in one JVM, beside that run and at a load average over 55. After 15 s, 14 were still electing one leader after another.
With 30 at a time and that run over, all 353 starts came up. The election timeout is fixed, so a machine that slow keeps a ledger from starting.
A seed fixes the faults, but not the timing of threads. The test closes replicas in good order, so it loses no unsynced write.

One more hazard came from the source, and no seed showed it. A follower whose uncommitted tail reached past a snapshot that it received kept the
stale entries before that point. [A later review by a model](review-of-storage.md) provoked it and closed it.

## The details in 0.7.0

| what happens | what the ledger does | what you do |
|---|---|---|
| A replica cannot be dialled, but can dial the others. | They send it their calls over its own connections, and clients use the other replicas. | Open its port. |
| A write fails, as on a full disk. | That replica exits. | Make room, and start it. |
| A file is damaged or missing at a start. | That replica moves its files to `data/damaged`, and copies the others'. | Check that disk. |
| A file in `data/finished` is damaged or missing. | That replica copies it from another, and reports `mending` until it can. It checks those files at 8 MiB a second, and builds their index again if that fails. | Check that disk. If no replica has the file, put it back from a backup. |
| Only the file with its term and vote is lost, as after an election on a full disk. | That replica writes it again and keeps its log. An election follows. | Nothing. |
| A read fails at a start. | That replica reads again, or exits. If the file stays unreadable, it counts as damaged. A later start takes it back if it is whole and nothing has been copied yet. | Check that disk, and restart the replica. |
| A file goes bad while a replica runs. | It finds that within five minutes, and a new snapshot replaces the file. If the file is still being written, an election comes first. | Check that disk. |
| The leader's disk is much slower than the others'. | That replica gives up the lead within seconds, and reports `disk_stalled` until that sync ends. | Check that disk. |
| All disks or links are slow. | Elections wait longer, up to 10 s, and blocks come more slowly. Replicas warn of `disk_slow` or `link_slow`. | Check what they name. |
| A disk stands still for 5 s, or for up to 15 s if all its syncs are slow. | That replica gives up the lead, and reports `disk_stalled`. | Check that disk. |
