# A node's threads, and what waking one costs

The threads here were replaced by [a crew](crew.md), and the collector by [another](collectors.md).

All figures are from one 32-core virtual machine that other work kept at a load of 13 to 140. They compare CPU and
wake-ups well enough, and latency hardly at all.

## The problem

We first tried to choose between NIO and epoll, with one 600-byte frame to each of eight sleeping readers every 2 ms.
CPU for a frame, both ends, in three rounds:

| transport | µs |
|---|---|
| Netty on NIO, TLS | 170, 167, 153 |
| the same with the pooled allocator and no leak detection | 164, 161, 145 |
| Netty on epoll, TLS | 159, 154, 141 |
| plain C sockets, no TLS, one round | 111 |

So the cost is the wake-up, not the library: about half of an update's whole budget. We kept NIO, which needs no
native code for each platform, and counted wake-ups instead.

## The design

- Parties run on shard threads, not on the I/O threads, since a party may read the disk or work through a large block.
- Signatures are checked on the threads that read the mail, and a read of 64 messages or more is shared with other
  threads. One hub is one state machine, and this is the part of its work that can use more cores.
- While a shard's save is under way, input does not wake it. The save does.
- Mail is encoded before its save, and sent by the I/O thread that hears of the save.
- The last shard to end its turn commits for all.

## What we tried

**Waking a shard for each input, with eight trader processes.** The first version. At 20,000 updates a second on
100,000 contracts, all processes had 28,500 wake-ups a second and used 12 to 13 cores, 2 of them the keepers' compaction.

**Waking on the save, with the log's own 3 ms timer.** We expected a save to take about 3 ms. Its median was 6 to 8 ms,
with `fdatasync` at 0.6 ms. The timer ran at about 240 commits a second, not 333, and input waited twice: for the save
that woke its shard, and then for the timer. Hence the commit at the end of a turn. At 7,000 updates a second it had
the same wake-ups (20,100 a second against 17,100 to 19,000). The machine was too busy to show a change in latency.

**Eight trader processes, with shards woken on the save.** With the whole book at 20,000 a second: 51,200 wake-ups a
second and 12.4 cores. Each process pays for its own commits and for a frame to each other process, so the drill
now uses four. With those, the shared commit and ZGC, a run of 120,000 contracts at the same rate had 29,200 wake-ups a
second and 8.9 cores.

## The collector

Each flush stores new objects in its party, and a process has thousands of long-lived parties, so much of the old
generation is dirty at every collection. Two trader processes:

| collector | updates a second | collector's CPU | pauses |
|---|---|---|---|
| G1, 15 ms goal | 20,000, falling behind | 2.0 cores | 14 to 142 ms, three or four a second |
| Parallel | 7,000 | 0.05 cores | 24 to 42 ms, one in 1.4 s |
| ZGC | 7,000 | under 0.02 cores for each kind of thread | not logged; a concurrent cycle of 35 to 75 ms in 5 s |

The traders' processes used 3.28 cores under both Parallel and ZGC. We had guessed that ZGC's barriers would cost
too much. Its real price is memory: it uses all of its heap, so only the traders, whose pauses an update waits for, get it.

## Still open

A signature check that takes 34 µs in a warm loop took 58 to 75 µs in these runs. At that price the two checks of an
update use 2.3 to 3 of the 6 cores allowed at 20,000 a second.
