# One engine, one commit and one queue

All figures are from one 32-core virtual machine that other work kept at a load of 30 to 90, one run each. Cores compare to about 0.5. Latencies compare
only within a run, and the slowest 1% hardly at all. [Credits](credits.md) have their own entry.

## The engine

**Problem.** The code that held effects until their save was in the node, and no test named it. The simulator had a host of its own, so the mutation that
sends before saving edited a copy.

**Choice.** Routing, the order of work and the barrier became `protocol.engine`, with time as an input. The simulator keeps only its ports. Each look at its clock costs
0.2 ms there, so that turns end. The queues between threads (`Mailbox`, `Delivery`) stayed in the node, since threads are all that they are about.
One call may come from any thread: hearing of a save sends its mail. Putting that in a turn would have cost two hand-offs an update.

`r1-send-unsaved` now edits `CommitBarrier`. Seed 119 caught it then (a lost bond), and seed 284 after the later steps. We expected the change of every schedule to turn
up faults, or to break scripted tests. It did neither: all 260 tests and 3,000 seeds passed at the first try.

## The group commit

**Problem.** A write waited in three places, and one core had other settings in three files. 7,000 updates a second cost well over half of 20,000, since both made a commit every millisecond.

**Choice.** The log says when a commit is due, and the node takes its turns just then. Input wakes nobody. The entry is hashed and signed with no lock held.
Settings were switched every 5 s in one warm run of 60,000 contracts. Each cell has cores, and the median in ms:

| records a commit; longest gap | slowest keeper's entries gathered | network thread takes turns | 20,000 a second | 7,000 a second | ratio |
|---|---|---|---|---|---|
| *Before, in a run of its own* | | | 9.6, 13 | 5.3, 9 | 0.55 |
| A commit every 1 ms | no | no | 9.6, 14 | 5.9, 7 | 0.62 |
| 48; 7 ms | yes | no | 9.0, 14 | 4.1, 21 | 0.46 |
| 48; 7 ms | yes | for 1 ms | 8.4, 18; 8.2, 32 | 3.9, 24; 4.7, 28 | 0.47; 0.57 with a keeper merging files |
| 48; 7 ms | no | for 1 ms | 8.9, 18 | 4.2, 22 | 0.47 |
| 48; 7 ms | yes | for 3 ms | 7.4, 20 | 3.7, 25 | 0.50 |
| 96; 10 ms | yes | for 1 ms | 8.5, 29 | 4.1, 35 | 0.49 |

We kept 48 and 7 ms. **The price is latency under a light load**: the median went from 9 to over 20 ms, which is more than at full load. No setting had both. That price was too high, and the gap now
[follows the saves](commit-pace.md).

Turns on the network thread save CPU, but it then reads no socket, and the runs with them had the worst tails. So it takes turns only while they fit in 1 ms,
and stands aside for 15 commits when they do not. An update then changes threads twice, from the API and back, where it did eight times. Under load it still passes through the crew,
but shares each wake-up with the whole commit. Wake-ups in four one-thread traders' nodes, for each update:

| updates a second | before | after | cores of all processes |
|---|---|---|---|
| 500 | 11.3 | 5.1 | 1.9, then 1.0 |
| 2,000 | 3.0 | 1.5 | 2.4, then 1.7 |

A keeper now rests for as long as its last round took, up to 2 ms a round, in place of 0.25 ms on many cores and 2 on one. We did not time that alone, and ran none of this on real one-core machines.

## The queue

We first meant one heap, with a deadline for each party's backlog. But a block makes a thousand backlogs due together, and they would all stand
[in front of the next request](crew.md#the-backlog-was-in-the-foreground) again. So the backlog has one deadline, which moves on by three times what it last used.

A party cannot watch a clock, and most of a step's cost comes when its flush signs and encodes. So the engine tells it a number of steps, from what its last flush took.

**Mail before commands** lost. Under overload a shard took new commands only when no mail waited ([the patch](alternatives/mail-before-commands.patch)). The backlog then stayed unsigned,
and the rate was even, at 2,800 to 4,400 versions a second. But marks that wait in a party share a version, and those that wait outside do not. The same overload took over 45 s to work off, against about 17 in the build before the engine, which ran beside it.

## The pacers

| deleted | replaced by |
|---|---|
| The grouping in `Saver`, `Beat`, the log's own pace, and input's wait for a save | `GroupCommit` and `CommitPace` |
| One core's settings in `Saver`, `SyncLoop` and `Mailbox` | The same settings everywhere |
| `Rota`'s three budgets, the mail's millisecond, a flush's two fixed counts, and the sweeps' two limits | `RunQueue`'s 2 ms |
| `StatusPace` | Nothing: the backlog gets all spare time |
| `OpenPace`, `RoundPace`, and a draining hub's 1,000 a block | Credits |

| kept | why |
|---|---|
| `Thrift`, now on every machine | 0.5 cores of 8.9 and 0.25 of 4.2 above, of which 0.14 and 0.08 are clearly the keepers'. On [100 machines](one-core.md#fewer-packets) the keepers were 47% busy, not 53%. |
| `Sentry` | It keeps answers out of every queue. It was [measured](answers-first.md) only together with other changes. |
| The crew's 0.2 ms before it wakes a thread, and its share for backlogs | [12.3 cores against 15.2](crew.md). The share was not timed alone. |
| A stream's 4,096 recent commands | [Without it](overload.md), the phase after an overload confirmed 124,630 of 800,580 in time. |
| Refusing an offer that is a third of a window old | It no longer paces anything. A fast hand-off's safety now rests on nobody joining a lease late. |
| Asking a busy hub again after a pause | A hub's cap on unarmed leases still declines as busy. No gain was measured. |
| Items that wait up to two blocks for company, and `JudgingPace` | They spare places in the ledger's blocks, which no peer can grant: [20 a block against 200](fast-hand-offs.md). |

## The details in 0.7.0

None of this has a setting.

### The order of work

1. **Answers to claims** come first. They are made from the saved records as each block arrives, before any party sees it.
2. **Commands and mail** are due when they arrive.
3. **The backlog** is the work that blocks bring or make due, and updates that are marked `bulk`. It gets all spare time, and at least a third of the
   time under any load. Hand-offs, repayments and other work on leases go first in it. In a mass exit, mail that only repays is backlog too.

A turn lasts about 2 ms, so one busy party cannot hold up the others.

### The group commit

All of a node's parties share each write to the keepers. The log commits at intervals of one and a half times what a save usually takes, within 1 to 7
ms. A machine with one core always takes 7 ms, since it would pay for more commits with its parties' time. A node with one thread does its waiting work
just before each commit and just after each save, so that it does not wake for each message. With more it begins at once, and wakes another thread only
for work that has waited 1 ms.

After a quiet spell the first twelve commits do not wait, so a lone update or open is as fast as the disks.

While over 2 MB wait to be saved, as with slow or distant keepers, the backlog pauses whenever it has over a third of its shard's unsaved writes.

### Credits

A sender repeats what goes unanswered, so an overloaded party would be sent more and more. To prevent that, a node limits the *rounds* that it has
under way through each peer. A round is one open, renewal or the like. It begins when every party on its path has granted room for it, which is called
*credit*.

A node may have 64 rounds under way through a peer with no grant, so a light load never waits. From 32 on, it asks the peer for more. The request
waits in the same queue as other mail, and so measures how far behind the peer is. A peer that is keeping up grants up to half as much again as is under way, and
one that is behind as little as half. A grant lasts three blocks. The ends on one node count as one peer, once their mail has come from that node.

Only five kinds of round wait for credit, and none waits for ever.

| round | begins anyway after |
|---|---|
| The first try of an open | 3 minutes |
| A move away from a hub that will not renew | 3 minutes, or four blocks before the old lease would be handed off |
| A renewal | 88 minutes |
| A settlement at maturity | 3 hours |
| An update that is marked `bulk` | 20 s |

Those are the times on the default clock. Single updates, payments, closes, hand-offs, claims and answers go at once. Repeats of marks and renewals
are held back too: after 64 to one peer, the rest wait until that peer has read the first copies.

Credit is never saved, and no money depends on it. A slow, dead or lying peer slows only the rounds that cross it. A sender that ignores its credit
meets [the bounds](../docs/reference/bounds.md) that any peer does. [The journal](credits.md#the-rule-that-stayed) has the exact rule, and what happens when
its messages are lost.
