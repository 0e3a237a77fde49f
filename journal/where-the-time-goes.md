# Where the time goes on 115 machines

**Question.** The full market misses its goals on small machines. Are they busy, is it a tail, or do they wait?

**Method.** `many-machines.toml` ran twice on the same 115 virtual machines, which had 154 cores. `lab/sample` read each machine's counters every second and its metrics every five, which
took 2 to 4% of a core. The drill dates each repayment to within about a second, and `lab/where` made the tables. Run A was on 3069123c. Run B was on ab1ba667, which adds
[the pacing of late peers](late-peers.md), [late repayments first](late-repayments.md) and the fix of [paired-keepers](bugs/paired-keepers.md). Five of the six machines that lost power were the
same. Both audits were clean, over 8.5 million operations each. These machines were slower than [the earlier ones](a-hundred-machines-for-0.9.0.md), on which much the same code as A's took half as long for the book.

## The table

Each cell has run A, and then run B. Shares are of all cores of the machines that host hubs or traders, until the 90% of their column.

| | opening the book | updates at peak | the exit |
|---|---|---|---|
| Work | 1,473,010; 1,499,824 opens | 20,000 a second | 381,828; 392,078 leases |
| **It took** | **2,138; 1,827 s** | p50 **97; 88 ms**, p99 **1,430; 1,343 ms** | **93; 98 s** |
| The limit | 20 s | 15 ms | 10 s |
| How that is counted | 1.9 ms of CPU an open, over 142 cores | Three saves in a row, one exchange and the API's, at 2.5 ms a round trip and 1 ms a sync | The ledger's five blocks. The CPU is 0.18 ms a lease, or half a second over those cores. |
| A node has finished when it | holds 99% of its contracts | | has made 90% of its repayments |
| Half of the nodes had | 1,945; 1,625 s | | 22; 24 s |
| 90% had | 1,980; 1,665 s | | 27; 27 s |
| The last had | 2,010; 1,810 s | | 92; 97 s |
| Hubs: computing | 26; 28% | 17; 16% | 34; 37% |
| Hubs: in the kernel, mostly for packets | 28; 29% | 23; 22% | 24; 25% |
| Hubs: idle for the disk | 3; 3% | 5; 5% | 2; 2% |
| Hubs: taken by the host | 14; 15% | 10; 10% | 13; 14% |
| Hubs: waiting | 28; 26% | 45; 46% | 20; 17% |
| Traders: computing | 19; 20% | 35; 34% | 39; 41% |
| Traders: in the kernel | 14; 15% | 25; 24% | 22; 22% |
| Traders: idle for the disk | 1; 1% | 0; 0% | 0; 0% |
| Traders: taken by the host | 10; 10% | 11; 12% | 11; 11% |
| Traders: waiting | 56; 54% | 29; 30% | 27; 25% |
| Replicas: waiting | 87; 90% | 93; 94% | 55; 71% |
| A trader's save at its keepers | 19; 20 ms | 13; 14 ms | 34; 35 ms |
| The oldest mail at any hub | 759; 9 s | 0 | 12; 18 s |
| What the waiting was for | The slowest machine of hubs | More load | Blocks, for the first 12 s, and then slow payers |

Computing includes the machines' own network tunnels, which run in user space. On one slow machine, the tunnel and its helpers took 31% of the core and the parties' thread 11%.
A machine's last repayment says little, because nearly every node shares a few leases with the slowest hub. By that measure all 110 finished within a second or so of the end.

## Why the last were last

| where | who | why |
|---|---|---|
| The book, in both runs | One machine with five hubs and a keeper | It was slower. A plain loop took 1.4 times as long there as on a twin, and its host took a fifth of its core. One open in twenty-five crosses it, and the drill's few places for waiting opens soon held only those. |
| The same, in A | | It also made itself more work. Repeats put it over ten minutes behind with its mail, and 26,990 opens never opened. In B 176 did not. |
| Updates at peak | One or two traders' machines | Their hosts took 28 to 39% of a core that the load needs 60% of. They queued for seconds, and refused 4,154 and 821 updates. |
| The exit in A | A node of hubs, at 92 s | A fault. It had [no quorum](bugs/paired-keepers.md) until the lost hub's machines came back. |
| | The slow machine of the book, at 78 s | Repeats again. It received 550 messages a second, and made 50 signatures. The next was at 38 s. |
| The exit in B | Five slow machines of hubs, at 40 to 97 s | More work, of our own making. The new pacing had each of 110 nodes send each late hub an ask and a ping in every block. The last received 700 messages a second and sent 600, for 60 signatures. Two of them had finished within 30 s in A. |

**Wrong guess.** We had blamed the tail on traders that were still cold after the power cut. No such node was among the last six of either run. The tail is hubs on one core, which share it
with a keeper and the tunnel, and get a tenth of it for their parties.

## After sparing late peers their asks

Run C had d1be8fa7, which asks a late peer in every sixth block, and ran on the same machines. To save time it used [`exit-on-many.toml`](../scenarios/exit-on-many.toml), whose book is little more than the
exit's 380,000 leases. No machine lost power, and by our mistake the disputed hub stayed up. **So it is an easier run, and compares only roughly.** Its audit was clean.

| the exit | A | B | C |
|---|---|---|---|
| Nine tenths of the leases are repaid, s | 28 | 40 | 17 |
| All are, s | 93 | 98 | 71 |
| Half of the nodes have made 90% of their repayments; 90% of the nodes have; the last has, s | 22; 27; 92 | 24; 27; 97 | 17; 20; 67 |
| Hubs: computing; in the kernel; idle for the disk; taken by the host; waiting, % | 34; 24; 2; 13; 20 | 37; 25; 2; 14; 17 | 41; 27; 2; 16; 15 |
| Three slow machines have made 90%, s | 29, about 25, 78 | 97, 63, 46 | 30, 42, 67 |
| The most messages that each of them received in a second, over 10 s | 580, 582, 663 | 839, 782, 779 | 495, 424, 526 |
| Updates with no outcome in 30 s; others that failed | 5,123; 7,789 | 8; 22,424 | 0; 1,044 |

The asks fell, but **the slowest machine is still sent several times the mail that its repayments need,** about 480 messages a second for a minute. We did not count them by kind. One guess is
that a proposal which waits in the hub's own queue of repayments counts as read, and so is repeated. That machine alone is the tail from 43 s on.

## What stands in the way

- **Packets.** In the book a one-core machine of hubs sent 1,300 packets a second for 63 leases, at about 100 µs each. All machines together spent some 75 ms of CPU on an open, against 4.6 ms on one large machine, where
  mail and commits share frames. Each party's message to a different node is its own packet, and each commit is eight. Tuning will not close that. It needs fewer, larger exchanges, such as
  opens with no channel version, and a repayment that needs no round with every trader.
- **A keeper beside each hub.** Its network thread takes as much of the core as the hubs' parties do. `plan` cannot know which machine will be slow, and nothing moves a keeper away from one that is.
- **Work cannot move.** Only a hub's own node can sign for it, so the exit ends when the slowest payer does. In the full market the median node needs 23 s for nine tenths of its repayments, so even with no tail these machines miss 20 s.
- A keeper's search for due notices takes 2 to 3% of a core all the time. We did not find why.

## As the manual of 0.9.0 gave it

[Later runs](exit-on-small-machines.md) have replaced these figures.

[`many-machines.toml`](../scenarios/many-machines.toml) ran [on separate virtual machines](../docs/internals/drill.md#on-many-machines), with real power cuts. The three replicas, the nine busiest
nodes and one standby had four cores, and the other 102 machines had one core and 4 GiB. A round trip took 2 to 3 ms, and the hosts took a tenth of the cores on average and up to half of one.

These figures are from one run, on a build from before this release's last change to the exit. **The audit was clean,** over 8.5 million operations, and all 2,145 stale claims were answered
within a block. Only the takeover meets its goal.

| | 0.9.0 | goal |
|---|---|---|
| Opening 1.5 million contracts | 1,827 s, and 176 never opened | 650 s |
| 20,000 updates a second: p50 and p99 | 88 and 1,343 ms, and 0.14% were refused | p99 of 100 ms |
| The busiest hub's machine is lost, and its standby serves | 3.9 s | 8 s |
| Six machines lose power, and their nodes serve again | 20 to 31 s | 10 s |
| Their two keepers count again | 33 and 36 s | 15 s |
| Of 1.4 million updates around that cut, those with no outcome in 30 s, and others that failed | 23,130 and 22,263 | none |
| An exit of 392,078 leases, 70 s later: half, nine tenths and all are repaid | 10, 40 and **98 s** | all in 20 s |
| Of 1.4 million updates in that exit, those with no outcome in 30 s, and others that failed | 8 and 22,424 | none |

With that last change, the same machines repaid nine tenths of 380,000 leases in 17 s, and all in **71 s**. That run was easier, since it used [a smaller book](../scenarios/exit-on-many.toml) and no
machine failed. In both, the last to pay were hubs on the slowest one-core machines. [The journal](where-the-time-goes.md) says where the time went.
