# How a keeper works, in detail

Release 0.7.0 replaced this quorum by [three of four](keeper-quorum.md).

[The manual](../docs/concepts.md#nodes-keepers-standbys-and-replicas) says what keepers promise and how to run one. This entry has the design behind that, as it stood after
[pledges](keeper-pledges.md), [sealing](sealed-records.md) and [fewer merges](keeper-writes.md), with the runs that were made of a keeper alone.

## The log

A node process has one log of atomic batches (`KeeperLog`). It gathers batches into entries, and sends
each without waiting for earlier ones. An entry is **saved** when two keepers that *count* have synced it.
A node sends its slowest keeper several entries at a time, about every 50 ms and at least every 100. It sends at once if the other two take over 8 ms.

An entry has a position: the epoch of the run that wrote it, and a number. A start goes like this:

1. **Fence.** The node signs a new epoch, and two keepers that count promise to take nothing from an
   earlier one. An older copy finds that signature in its next reply, and stops.
2. **Read.** It waits up to 2 s more for the third keeper. From each that says it has more than the node's disk, it reads
   the entries that its disk lacks, or a full copy if those are no longer retained. A keeper gets 10 s to show what it claims.
3. **Adopt.** Once its disk holds as much as two keepers that count, it continues that log with an entry of no records. When that
   is saved, all before it is saved too. Entries that other keepers had beyond it are dropped.
4. **Refill.** If no keeper has that log, or two have not caught up after 3 s, it sends those that lack it a full copy from its own disk.

**A keeper does not count after a start** until one of these holds:

- It has heard from both other keepers, and its log has come as far as theirs were. They need not
  count themselves: with one bad disk among three, a good one holds each save.
- It has all that its running node has sent, and either one of them holds its *pledge* or it has heard from both.
- One of them holds its *idle* pledge, and its log has come as far as that one's.

A keeper that has missed one peer for five probes, 100 ms apart, pledges to the other: it will count for
no epoch that this peer has not promised too. That peer then knows of every fencing, so after a restart its
word is enough. The pledge serves for one restart, and is taken back when the third answers. A keeper takes no entry until it has heard
from both peers or from one that holds its pledge.

When its node has been silent for a second and that peer's log equals its own, it makes the pledge idle: it takes no entry until it has taken the pledge back. That peer
then holds every save. A peer that lies about this can make a keeper that has lost its disk count too early, but that takes two faults at once.

A keeper that has restarted and caught up may have forgotten a reply that is still on its way to the node. So each
reply carries a *view*, which changes when its sender restarts or is probed by a keeper that has.
The node then starts a new round and asks again; only replies from one round add up to a quorum. One keeper can cause about one new round a second.

A keeper that lags by less than 16 MB is fed from the node's memory. Otherwise it fetches from the
keepers that are ahead, in turn, on separate connections, three nodes at a time. It takes only what the node signed. A full copy is built
beside the old records at 50 MB a second, and replaces them in one step. Meanwhile the source keeps the log that
follows the copy, up to 4 GB if as much again is free, so that the copy need not be made twice.
A keeper goes back to an earlier copy only if signed entries after it lead beyond its own log and leave out its own records' position. That proves that those were never saved.

The decisions are in `Writer`, `Hearing`, `Replica`, `OtherKeepers` and `Peer` (`org.keelrow.keeper.quorum`), which do no I/O.
`SimulationTest` runs them through stalls, crashes, old disks, rival copies of a node and a lying keeper; add
`-Dkeeper.seeds=100000` for a longer run.

## The disk

| folder | holds |
|---|---|
| `log/` | Entries and promises of all nodes, in 16 MB files with checksums. The next file is made ready in the background. The last 1 GB is retained, and older files are reused. |
| `records/` | RocksDB, in nine column families of records: one for channels, four for contracts and parties, and four for the rest. Nothing is compressed. |

One thread reads requests, writes them with one `fdatasync` and replies, at most four times a millisecond when
busy. Another gathers the last saved write of each key on the heap. At 128 MB or a sixth of the heap, or after
384 MB of log, they go to RocksDB as sorted files. After a crash the log is replayed over RocksDB.
If the disk cannot keep up, saves slow evenly to the pace at which those files are written.

Files are merged only for one of two reasons:

| reason | when | what is merged |
|---|---|---|
| Room | Old values exceed 64 MB and half of a family's live records, or all of them for contracts, channels and parties. A sample of each new file tells how many it replaces. | The whole family |
| Quick look-ups | A family has 64 files. | Its smallest run of 16 |

Merges write 32 MB a second, and up to 16 times that as they fall behind. A merge needs free space for one family, which is up to a quarter of the records.

## The heap

| holds | at most |
|---|---|
| Writes on their way to RocksDB, and three full copies | Seven sixteenths of the heap, and 336 MB. Then saves wait. |
| Open disputes | About 170 bytes each, and 40 more while one waits to be read. The ledger bounds their number. Its snapshots are read in parts. |
| Answers on their way to the ledger | A sixteenth of the heap, for leases and again for the rest. One that finds no room is repeated. |
| Saves that beat a dispute | 16 MB. Then it reads every disputed record again. |
| Entries not known to be saved | A quarter of the heap, between 72 and 192 MB. |
| Refills | A twelfth of the heap. |

[The package's comment](../keeper/src/main/java/org/keelrow/keeper/package-info.java) has the limits for each node.

With a heap of 512 MB, a keeper that had copied two nodes while they wrote, and watched 400,000 hand-offs, held 233 MB after a
full collection. That is one run of `SmallHeapTest` with `-Dkeeper.quarters=4`, whose ledger is a stand-in.

## The watchtower

A cheat can hand over withheld versions one by one during a window. So further answers go for at most 2,048 windows at a time,
and the next go only when the ledger has replied to those. A window's first answer, and its repeats, never wait behind more.

It reads a dispute's records once a window, on 24 threads, starting with the windows that end first, and
never waits for the thread that saves. More than 512 disputes are spread over three quarters of the block time, unless one's window is half over. It repeats every tenth of a window, and in each block near the end, until the ledger shows as much.
It answers whether or not it counts, but only from entries that are saved: a record can carry the
node's own signature, and a restarted node must know of all that it has signed. If a node dies before
it can say what is saved, its keepers ask each other: two that held an entry before they promised a
later epoch show it, also after a restart. They start when its connection closes, or after a second of silence.

## Figures

[Performance](../docs/performance.md) has the keepers' share of a whole market. The figures below are from one run each, at idle priority on a
busy virtual machine with 32 cores, so they are on the slow side.

| | |
|---|---|
| Answering a block of 11,000 claims, with five records each, beside 154,000 writes a second | 1.5 s, which is its pace, in each of 36 blocks |
| A keeper copies a million records to an empty disk, while 60,000 a second are saved | 24 s |

```sh
mvn -q -pl keeper -am test -Dtest=ClaimFloodTest -Dkeeper.blocks=36 -Dsurefire.failIfNoSpecifiedTests=false
java -cp TEST_CLASSPATH -Drecords=1000000 '-Dflags=-XX:+UseSerialGC -Xmn64m -DlogFiles=32' org.keelrow.keeper.KeeperBench EMPTY_FOLDER
java -cp TEST_CLASSPATH -Xmx700m org.keelrow.keeper.disk.DiskBench EMPTY_FOLDER 1
```

`TEST_CLASSPATH` is the `keeper` module's test class path. The last command needs 13 GB, or an eighth of that with `8` for `1`. It showed that one keeper of the whole market
writes 21 KB for an open and 2.9 KB for an update, of which its log is 14.8 and 1.6.
