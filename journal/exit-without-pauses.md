# An exit with no full collection, and one block fewer

**Problem.** [`short-exit.toml` took 13.4 to 17.5 s](speed-of-0.7.0.md), and other updates had a p99 of 680 to 850 ms. A lease cost 0.55 ms of CPU and 16 KB of disk.
The goals were 15 s and then 10, 150 ms, 0.4 ms and 10 KB. Every node stopped once for a full collection, and the last pot came after 10.5 to 11.3 s.

## Roofline

| limit | |
|---|---|
| The ledger | A contract's address is 32 bytes, and the drill's two stakes are 52 random bits. 390,000 hand-offs therefore need over four blocks. The fifth comes 8 s after the first, and the first 1 to 3 s after the word. |
| The machine | Updates and the driver take about 11 of 32 cores. At 0.47 ms a lease the exit is 183 core-seconds, or nearly 9 s of the others, and most of it cannot begin before the first block. |

Both come to 10 to 12 s. **So 10 s needs fewer blocks and less CPU together**, and either alone gains a second or two. The CPU's floor is [about 0.18 ms](exit-as-backlog.md#roofline).

## The changes

| change | gain by itself |
|---|---|
| A transaction's hand-offs are packed by the bit (`PackedHandOffs`) | At full size a block funds about 93,000 pots for 87,000. By arithmetic a hand-off is 46 bytes for 53. |
| A sender keeps its place in the run queue until its hand-offs have left | Senders had taken turns, so all finished last. Two small exits had nearly full blocks after 1.4 and 2.0 s, where one twice their size had had half a block after 2.2. At full size a first block had 42,000 pots after 1.5 s, and 95,000 after 2.3. We have no pair of runs that differ only in this. |
| An end reads a young lease's contract once | 8 reads a lease for 12 after its pot, in `ExitWorkTest`. Not timed alone. A lease over two windows old never had them. |
| Large G1 heaps copy survivors once, and leave most card scanning to the pause | In `FastExitBench` on six cores, run alternately, replicas took 85 and 99 µs a lease for 105 and 127. They paused 0.9 and 1.3 s in all for 1.3 and 1.9, but up to 222 ms at once for 171. |
| A busy node has room for an exit, and copies survivors once | See below. |

With the first two, the last pot comes after 9.6 to 10.6 s, in a fifth block of 16,000.

## The collector

Each row is **one run** of `short-exit.toml` on 32 idle cores, with the first three changes, stopped before its audit. The host had other tenants.

| nodes' collector | wait for the host, s | repaid, s | updates' p99, ms | CPU a lease, ms | a traders' node's longest pause, ms |
|---|---|---|---|---|---|
| Parallel, as it was | 4 | 14.2 | 782 | 0.51 | 513 |
| G1, with 400 MB young and the flags above | 14 | 16.3 | 342 | 0.59 | 78 |
| **Parallel, with 600 MB more, 400 MB young and one copy** | 66 | **12.8** | **283** | **0.47** | 66 |
| Generational Shenandoah, with 200 MB more | 2,431 | 42.3 | 4,260 | 1.12 | |

The host spoilt the last run, but Shenandoah's own threads took 144 core-seconds in it. The chosen row wrote 13 KB a lease.

**Choice.** The third row. It has two costs.

- The drill takes 25.0 GB of memory for 20.3, so the full market may miss its goal of 24.
- **A full collection is rarer, and still comes.** Plain updates promote about 2 MB a second in a traders' node, and an exit about 300 MB. By arithmetic one
  exit in three meets one at a given node that has run for long. Only G1 avoids that, and its row missed the goal for time.

The drill's nodes ran a collector that `plan` never gave, so the figures were not of the product's defaults. A plan now gives it to a node with seven threads and 2 GB.
A smaller one keeps G1, since we expect a full collection on two cores to last long enough to start a takeover. The drill still gives it to any node with several threads.

[Three audited runs](speed-of-0.7.0.md#the-release-against-060) of the chosen row took 17.2, 12.7 and 11.8 s. So one run cannot rank G1 by time, and the choice rests on its CPU.

## What an update still waits for

In the chosen run one traders' node logged the longest of each wait in each second. From the first block on, updates had a p50 of 55 to 110 ms, against 15 before.

| | longest in a second, ms |
|---|---|
| A young collection, of which there were 18 | 66 in all the exit, and 37 on average |
| A shard's turn, with any pause in it | 30 to 91 |
| Handing a block to a shard's parties | 20 to 57 |
| Mail in its shard's mailbox | 31 to 95 |
| A save | 42 to 143 |

No single queue is long. The machine is full from the first block on, and the traders' threads were ready but not running for 62 s, against 97 s running. An update meets
that at each of its turns and its three saves, as [an earlier trace](exit-tail.md) found. **So the p99 is twice its goal**, which needs a cheaper or a slower exit.

## Three earlier changes

| change | timed alone |
|---|---|
| Input begins at once | On six cores with two threads a node, at 4,000 updates a second: p50 15.0 and 17.7 ms with it, 16.8 and 15.5 without, and 3.9 and 4.0 cores for 3.8. That is no gain. We kept it for [its gain with seven threads](commit-costs.md#the-pace). |
| A channel's turn in every second block | Only [in counts](exit-as-backlog.md#the-changes). A small exit is not short of CPU, so it cannot show the time. |
| The backlog yields to a congested log | Not timed. It begins at 2 MB unsaved, which by arithmetic a node in this exit reaches only if saves take 200 ms. The host spoilt a run with 0.5 MB. |

## What failed

| idea | result |
|---|---|
| Compile the training's methods at the start (`AOTCompileEagerly`, `SkipTier2IfPossible`) | In an exit of 19,500 leases the nodes' compilers took 5 core-seconds for 6, and its book opened in 56 s for 37. The training does cover the fast exit. |
| Half the full size on six cores, to see real heaps | It took 107 s. Its hubs give way to the traders, so they were starved, and hand-offs trickled for 84 s. That run came before these changes. |
| Places shared by senders, as for payouts | On paper. It would save a third of a block, and often the fifth one, but a block would then hold more than its number of transactions. |

**Wrong guesses.** We expected G1 to win, since it has no full collections. But the exit is bound by CPU, and under G1 the parties' threads took 189 core-seconds for 151 to 163.
We also expected 43 bytes a hand-off, from round stakes, and the drill's are random cents.

## What is left

- A lease is decoded about nine times, and two fifths of that is its signed term.
- Both neighbours of the dead hub read every lease at the claim, and one hands it off.
- A version writes its channel whole six times.
- A replica takes about a second to judge a full block on six shared cores, on one thread, and every pot waits for that.
