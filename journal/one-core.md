# The tail on one core

On 100 one-core machines p99 was 567 ms, against a goal of 50. With no machines to be had, I pinned processes to cores of one host,
with [`one-core.toml`](../scenarios/one-core.toml) on loopback, and read each thread's CPU time and
wait for the core from `/proc`. Five other runs were thrown away, because other work took the same cores.

**That did not reproduce the tail.** At the same mean load a machine, p99 was 48 to 57 ms once warm. The stand-in lacks the tunnels,
which took 30% of a core, the slow machines, the 1.5 million contracts, the skew, 50 more peers and the driver's 10 ms of gathering.
Which of those matters is not known.

## What it did show

1,400 updates a second, from a cold start:

| seconds | p50 / p99 ms | core busy | of which the optimising compilers |
|---|---|---|---|
| 0 to 20 | 41 / 76 | 97% | 45% |
| 20 to 40 | 36 / 54 | 69% | 25% |
| 40 to 60 | 35 / 50 | 49% | 10% |
| 60 to 80 | 34 / 48 | 40% | about 3% |

- The compiler needs a minute of a core that has time to spare. The full market's peak came 65 s after its first update.
- Once warm, the parties have 13% of the core. The node's sockets, the keeper's sockets and the API have 22%, and only 27% at
  nearly three times the rate. A frame costs far more than what is in it.
- A young collection stops a node for 5 to 20 ms.
- 8,000 a second was too much for four cores: p99 866 ms.

## A pace that follows the saves

An update is saved three times, and each save waits for an 8 ms commit and a 4 ms sync. I built a pace of twice the usual time of a
save, from 2 to 8 ms, with 1 ms syncs. The settings were switched every 10 s in one warm run. p50 / p99 in ms, and how busy a core was:

| updates a second | 8 and 4 ms | following the saves | 3 and 1 ms |
|---|---|---|---|
| 1,400 | 34 / 57, 39%; 34 / 50, 38% | 16 / 38, 51%; 16 / 55, 46% | 17 / 36, 51% |
| 4,000 | 37 / 77, 59%; 35 / 54, 60% | 23 / 137, 71%; 19 / 47, 65% | 26 / 99, 60% |

It halves the median. But p99 is the goal, and that did not clearly move, while the socket threads woke about twice as often. On real machines
a frame is dearer, and a fixed 2 ms [had lost there](many-machines.md#25-machines-the-price-of-a-commit). So 8 and 4 ms stayed until it could be
compared on such machines. [The patch](alternatives/adaptive-pace.patch) is a tidied form of what was measured, and has not been through the tests.

## On real machines

100 one-core machines at 20,000 even updates a second, with keepers [off the traders' machines](many-machines.md#100-machines-1). Settings were switched
every 20 s in a warm run, so each cell has two periods of 10 s. The slow machines changed from minute to minute, and p99 with them.

**Input waited for a commit that was itself waiting.** Each ms of pace added 3 ms to the median, and not the 1.5 of three average waits. A group went to the
log at the end of a turn, and waited there for the pace. New input did not wake the node meanwhile, so it missed that commit. Now the group stays
open in the node, which takes a turn at the *beat* and commits all that has come.

| | p50 ms | p99 ms |
|---|---|---|
| Paced in the log at 8 ms, keepers sync every 4 ms | 49, 49 | 140, 138 |
| No beat, syncs every 2 ms from here on | 39, 38 | 172, 145 |
| Beat of 4 ms | 35, 34 | 144, 141 |
| Beat of 6 ms | 34, 35 | 174, 188 |
| Beat of 8 ms | 38, 38 | 146, 127 |
| Beat of 12 ms | 44, 44 | 108, 115 |
| Beat of 6 ms, and one connection for two nodes | 33, 33 | 105, 127 |

**One connection.** With one for each direction, TCP acknowledged every frame in a packet of its own. Sharing cut a trader's packets by 13%.

**Choice.** One connection, and a beat of twice the usual save, from 7 to 16 ms, so that only the slow machines pay for a long one. On 25 machines the two together
took p99 from 105 to 86 ms at 5,000 a second, and from 442 to 198 at 10,000, for about 2 ms more at the median under light load. They were not timed apart.

**The compiler.** Flags differed by machine in one run, 16 to 18 machines a group. With less inlining the optimising compiler used 8 s of its first three
minutes, against 19, and the node's threads used 24.5% of a core against 23%. That is the default on one core. Huge pages changed nothing.

**What is left.** On a slow machine the kernel had half of the samples, compiled Java a quarter, and signatures 7%. A frame to another node almost
always holds one message.

## Fewer packets

At 20,000 updates a second on 100 machines, a traders' node sent about 1,150 packets a second: 490 of mail, 290 bare acknowledgements of mail, 215 to keepers and 145 to its client.
Settings were switched every 6 s in one warm run, four or five periods each. Segments are all that a traders' machine received, its tunnels' included.

| | p50 / p99 ms | traders busy | keepers busy | segments a second |
|---|---|---|---|---|
| *20,000 a second, 27 keepers* | | | | |
| As in 0.3.0 | 36 / 92 | 58% | 53% | 5,550 |
| The slowest keeper's entries gathered for 50 ms | 36 / 86 | 56% | 47% | 5,260 |
| A beat from 5 ms, of 1.5 saves | 33 / 91 | 61% | 56% | 5,920 |
| Both | 33 / 100 | 60% | 48% | 5,560 |
| Both, and acknowledgements delayed | 34 / 88 | 59% | 49% | 5,320 |
| *30,000 a second, 21 keepers* | | | | |
| Every entry to all three | 39 / 147 | 62% | 56% | 6,360 |
| Entries gathered | 39 / 172 | 61% | 50% | 6,140 |
| **And acknowledgements delayed** | 39 / 146 | 60% | 50% | 5,920 |
| And a beat from 10 to 24 ms | 43 / 154 | 58% | 49% | 5,630 |
| The bold row, and the drivers gathering for 8 ms, not 4 | 41 / 124 | 59% | 52% | 5,760 |

**Choice.** The bold row. Each change saves a few percent, and neither moved p99 by more than it varies. Gathering frees enough for 21 keepers' machines where there were 27.
Unlike [the first lazy third keeper](short-waits.md), it spares whichever keeper lost the latest races, and sends to it at once when a save is late.

**The collector.** Flags differed by machine, five machines a group, and these are each group's median. A young collection took 6.7 ms every 4 s. Promoting after one survival made that 2.9 ms.
A young generation of 16 MB took 4.4 ms, four times as often.

**No gain.** [Letting the sockets' thread sleep until the beat](alternatives/napping-sockets.patch) left the traders 59% busy. Asking for delayed acknowledgements only after a read saved about
a quarter as many packets, since Linux forgets the request 40 ms later. One save in flight at a time changed nothing.

**Starting.** On an idle core a node's API was up after 9 to 10 s. With a class-data archive it took 5.4 s, and with an ahead-of-time cache 6.2 s and two warnings from the JVM.
The archive takes 17 s of that core to make, for each build, and a machine that replaces a lost one has none. It was not built.
