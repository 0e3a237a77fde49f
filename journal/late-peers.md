# Peers that are late with their mail

**Problem.** On [115 machines](a-hundred-machines-for-0.9.0.md) the slowest hubs were seconds behind, and later one was 500 s behind. They received 8 to 13 messages for a lease
in place of 5, and 56,556 opens never opened. After an exit, about 74,000 replies were still owed 100 s after the load had ended. Issue 52 wants no work to grow with a backlog.

All figures are single runs on four cores of a crowded machine, whose host took up to two fifths of them. The simulator's are from one seed.

## Opens through a slow hub

**Causes.** We found these by reading, and then reproduced their sum.

- Each node could have 64 rounds under way through a hub unasked, and no grant went below 32. That is no limit for sixty nodes.
- Senders take turns in a hub's mail. So an ask from a trader's node passed the long queues of other hubs, in which that trader's opens waited.
- A round gave its place back after eight blocks, so the later a hub was, the more it was sent.
- Channels' proposals, offers and signatures were repeated on timers.

**Choice.** No message is new. A grant of 0, which earlier releases read as 32, now means that the peer is *late*.

| rule | why |
|---|---|
| A peer is late when any of its mail about channels and leases has waited half a block. | Its oldest mail shows the queues that an ask passes. |
| A node asks once a round has taken over a block, and pings if the ask gets no answer. A peer that answers only pings is late. | A light load still sends nothing, and a dead peer is told from a slow one. |
| While a peer is late, and more rounds through it are slow than ended promptly in the last block, the limit is half of what is under way, down to one. | Another member's flood makes a hub late, but not this node's rounds slow. |
| Such rounds keep their places for a window. | They are still that hub's work. |
| A channel's proposal goes again once an ask that followed it has been answered. | The ask waits in the same queue, so the proposal has then been read or lost. |
| Offers and signatures are not repeated towards a late peer. | Their rounds cross several queues, so no single answer proves anything. |
| Silence holds a repeat for a third of a window at most. | A lost ask must stop nothing. |
| An open on a chosen path is refused if a late hub has given it no credit in three minutes. | It used to begin anyway, so a long overload ended all pacing. |

A peer that lies delays only what crosses it, which it could drop anyway.

**In the simulator,** forty nodes offered 200 opens a block for 20 blocks through one hub. The rows with one rule left out are of a later build than the first.

| the hub does about 45 a block | opened, of 4,000 | blocks | offers; signatures that it received |
|---|---|---|---|
| Before | 1,370 | 103 | 24,275; 14,456 |
| All the rules | 4,000 | 91 | 4,746; 5,007 |
| Without the limit below 32 | 4,000 | 79 | 9,194; 5,817 |
| Without the rule for offers and signatures | 4,000 | 90 | 8,986; 9,936 |
| Without the rule for channels | 4,000 | 93 | 5,160; 5,794 |

| the hub does about 17 a block | opened | expired, or declined by the hub | refused at the source |
|---|---|---|---|
| All the rules | 2,176 | 0 | 1,824 |
| A round is slow after six blocks, and not two | 816 | 1,484 | 1,700 |
| Without the limit below 32 | 351 | 3,649 | 0 |

Reading a message costs nothing in the simulator, so the repeats show there only as counts. With 80 blocks of that load, the faster hub opened 1,013 of 16,000 before, and 13,999 with
an early form of the rules. A hub that did 7 a block was given 2,500 opens at once, and then 12 a block. Before, it opened one in 430 blocks. It now ran at its full rate from block 210 on.
That was before the pings, and its turns there last many blocks, so it seemed dead. **No real hub has been started minutes behind.**

**On real processes,** six traders' nodes offered opens through a hub with a CPU quota.

| | the hub's oldest mail, s | messages a lease | leases a second |
|---|---|---|---|
| 0.04 of a core and 40 a second: before | 6 to 8 | 11.4 | 11 |
| After | 0 | 4.9 | 11 |
| 0.08 of a core and 80 a second: before | 0 to 2 | 5.8 | 31 |
| After | 0 | 4.6 | 21 |

No open expired in either build, since six nodes are no crowd. In the last run the hub was colder, because another network was starting beside it.

**The cost** is throughput at a hub that would have coped. Fewer rounds under way make smaller batches, and so more versions of each channel. That was 13% in the table above, 39 blocks against 48
at half that load, and perhaps a third in the last pair. With 5% of all messages delayed by up to a window, 1,970 to 1,997 of 2,000 opens armed, against 1,986 to 1,998 without the lower limit.
A lost channel's proposal can go again a block later than it did, and up to 20 s later to a peer that is late.

**Wrong guesses.** We expected the repeats to be what took a slow hub's time. Ending them changed its rate by nothing, so the gain is in opens that do not fail, and not in speed.

| what we tried first | what went wrong |
|---|---|
| Halve the limit, and nothing else | 704 of 4,000 expired, because places came free after eight blocks and one prompt answer let the limit grow. |
| Let repeats go at the first prompt answer | A hub works in waves. It got 7,010 offers, against 4,705. |
| One slow round is evidence enough | With delayed messages some round is always slow. `KnownFailuresTest` opened 1,714 of 2,000. |
| Refuse at an open's last turn on any clock | That is 2 s in `age.toml`, where cold hubs had 83 of a book of 200 fail. |

| not built | why not |
|---|---|
| Never repeat over a connection that is still up | Parties also rely on repeats for mail that was read and passed over, and for what a hub forgets in a restart. |
| The receiver drops copies of queued mail | The packets are still sent, and most repeats are of messages that were read, in rounds that wait elsewhere. |
| One line of credit for all hubs of a node | The least load would be a sixth on those machines. But hubs of one node may be on different threads. |

## Marks for a slow node with many parties

We gave a node of 500 traders a tenth of a core, and offered it fifteen times what it could do for 50 s. The load then fell to about its capacity.

| | done a second | late | owed 45 s after the load fell | refused from 10 s after |
|---|---|---|---|---|
| Before | 53 | 55,008 | 106,000 | 1,575 of 4,019, and 824 were late |
| After | 108 | 0 | about 30 | 0 |

**Causes.** Neither was the back-off of a timer, which we had guessed.

- **The wrong queue vouched for a repeat.** A mark went again once an ask for credit had been answered. Since [mail has classes](overload.md#admission-and-classes-in-090), that ask passed the marks, so it
  was always answered at once. The node received 112,000 messages while it completed 7,000 versions. The simulator has no classes, so its test still passed.
- **Each party's queue looked for its own overload.** None of 500 queues did enough to see one. After 20 s each took the other node for absent, and went on with no credit.

**Choice.** The ask for a proposal waits with proposals, and must have been sent after the one in doubt. A node does not repeat while the answer may lie in its own mail. The queues of all
parties for one other node share a *lane*, which measures the overload and says whether that node is away. A party with no more than an equal share of the lane is not refused.
The two changes were timed only together. `LatePeersTest` and `AdmissionTest` show each alone.

## What the asks cost on 115 machines

**These rules made the exit slower there.** Each late node of hubs got an ask and a ping a block from 110 nodes, for each of its five hubs. That was 700 messages a second for 60 signatures, and
hubs that had taken 30 s took 55 to 95. We had reckoned the asks at a hundredth of a core, and counted no pings. The simulator showed an ask and a ping for each open, but charges nothing for them,
and six real nodes were too few. All figures on this page are from before the change for that.

A late peer is now asked every sixth block unless a round has ended, and a channel asks only once its proposal is overdue. So a lost proposal goes again one block later still.
[Another page](where-the-time-goes.md) has the runs, in which these rules also cut the opens that never opened from 26,990 to 176.

## The checks of overload

They ran on ab1ba667 or a9e444e8, on four cores, and always beside another drill, a build or the simulator. Most ask for eight cores or a quiet machine. **Every line of safety held in each.**

| check | result |
|---|---|
| `swamp-1` | Holds. All 12,543 leases were repaid in 11.7 s. |
| `swamp-4` | Holds. No channel closed, and 4,434 renewals completed. |
| `swamped-renewals`, `life`, `thin-lines` | Every line holds. |
| `swamped-exit` | 14 of 15. The exit took 14.4 s, but 19,320 updates between other nodes were refused. So were 15,041 before any fault, while builds shared the cores. `overload.toml` later had none refused at a higher rate. |
| `weekend`, beside `overload.toml` | 9 of 13. Channels began to close while the book opened, 27 in all, and 929 leases were handed off. [An earlier release](full-size-runs.md) did the like when starved. |
| `weekend`, nearly alone | 12 of 13. No channel closed and nothing failed, but one lease was handed off. We did not trace it. |
| `naps`, beside two other drills in turn | 11 of 12. Nothing stayed frozen, but 86% of the updates after the nap were refused. We did not show that only the cores are to blame. |
| `age` | Given up after five minutes, beside another drill. It showed the early refusals above. |
| `swamp-2` | Holds. |
| `storm` | Not run. |

[The curve](../docs/performance.md#past-a-nodes-capacity) is back to normal 5 s after the load falls. At five times the capacity it does 79% of what it does at once the capacity, so the goal of 90% is missed.

The simulator passed 4,000 new seeds on a near-final build, and the first 1,000 on the final one. Seed 237 had failed, because the schedules did not wait for a portfolio between two cheats to mature. They now do.

## What is left

- A crowd that begins at the same moment is let in before any hub can object. Of 2,000 opens in two blocks, 200 expired, against 1,000 before.
- Opens that wait for a hub's credit are refused only after three minutes, so a hub is not back to normal 5 s after their load falls.
- An open's second try takes no credit, and one on a path that its node chose still begins after three minutes.
- A counterparty that stalls an open, through a hub that another member floods, can hold that node to one open a window there, if it has few others.
