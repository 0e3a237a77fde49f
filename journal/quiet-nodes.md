# Quiet and slow nodes in a crowd of opens

**Problem.** On 115 one-core machines the book opened at 270 contracts a second. One traders' machine was full at 7 ends of opens a second, and the others
waited for it. It had received 26,478 messages for 2,013 contracts, against 11,168 at its twin. It made 39 commits a second, which were three quarters of its packets,
and a packet costs 100 to 200 µs on such a machine. So its work grew with its lateness.

## Explaining slow requests made them slower

An end receives four or five messages in an open, which is all that the twin had. We first blamed the rest on repeats. But a lease is repeated only after 6 s with no
progress, and then at doubling waits, so opens of 8 s allow one or two more messages each, and not eight.

[The sweep](vitals.md) that explains slow requests looks at each one that is over 250 ms old. It pinged every party on the path whose node had been quiet for 400 ms. Among
a hundred nodes that is nearly all of them, so each could cost two pings and two replies a second, on connections that had nothing else to carry. The looks themselves took 19% of
the parties' thread's samples. We found the pings by reading, and did not count messages by kind on that machine.

| with 100 nodes that answer, and every request slow | before | after |
|---|---|---|
| Pings in a minute, in `SilencesTest` | 12,000, by arithmetic | at most 152 |
| Looks in a second | 256 | 32, or as many as take a hundredth of a core |

A node has 32 first pings in hand, and earns two a second. A ping to a node that has not answered is free, so a few slow requests are explained as soon as they were.
**The cost** is that a silent peer takes longer to name in an overload.

| option that lost | why |
|---|---|
| Each request is looked at less often as it ages. | At 37 slow requests a second that is still 300 looks a second. |
| Each peer that answers is pinged at doubling waits. | A peer that then fell silent would be named late, even on an idle node. |
| Repeats back off further. | They are few, and each is what mends a lost message. |

## The drill waited for its fullest lane

The drill began the book's opens strictly in order, so one full node stopped the opens of all others. Up to 128 calls for each lane may now be passed. This changes the
load and not the system, so **a book's time is comparable only between runs with the same drill**. Our first version let the last, slowest lane take its own queue for the
network's distance, and widen. `BulkTest` caught that.

## A full core commits less often

On one core the gap between commits followed only the time that saves spend in queues. A node that is short of time itself, with quick keepers, kept the least gap of
7 ms. At about twelve packets a commit, that can be a third of such a core. Now the gap also grows by an eighth, up to 60 ms, whenever the node has been at work from one
commit to the next. A crew of several threads is always at work under load, so the rule is for one core only. `CommitPaceTest` has 143 commits a second fall to 17. **It was not timed on a real machine alone.**

The machine's own figure for its load lost as a signal, since compilers and scrubbers fill a core at a low priority. So did "the commit had to go without waiting for all turns", which a long
gap makes true by itself.

## An entry goes at once only to a quorum

A slow machine's keeper took every commit of a dozen nodes, which is 135 syncs a second, although no save waited for it. Now a keeper that the last save did without is *spare*. Its entries gather
until the node would ask after it anyway, within 200 ms, and it then races for the next. A save that takes twice the usual time goes to all at once, and so does one after a lost connection.

One warm run on four busy cores switched this every 6 s. It had three nodes, four equal keepers on the same disk, and no audit. Each cell has the three periods.

| | every entry to all | sparing one |
|---|---|---|
| 2,000 updates a second: the keepers' network threads, cores | 0.61, 0.65, 0.59 | 0.46, 0.51, 0.52 |
| All processes, cores | 2.8, 2.5, 2.5 | 2.5, 2.4, 2.3 |
| p50; p99, ms | 15, 11, 15; 69, 42, 44 | 19, 13, 14; 61, 150, 52 |
| 100 opens a second: the keepers' network threads, cores | 0.70, 0.70, 0.67 | 0.63, 0.61, 0.46 |
| All processes, cores | 2.6, 2.4, 2.3 | 2.4, 2.2, and 2.7 with a merge |
| p50; p99, ms | 40, 40, 41; 80, 91, 75 | 43, 40, 80; 85, 217, 342 |

So among equal keepers it saves about 6% of all processor time, and the tail was worse in five pairs of six. A save now waits for the slowest of three, and not for the third of four.

**Choice.** A node spares keepers only while its saves usually take 4 ms or more, since it or they are then loaded or far apart. A quicker network has time to spare, and keeps its tail.
That threshold is a judgement, and the gain for a really slow keeper is arithmetic: at most ten rounds a second for each node, where it had up to 143.

| option that lost | why |
|---|---|
| A keeper gets nothing more until it has answered. | It needs no timer, but spares nobody whose node commits less often than the keeper answers. |
| No timer, so that a late save waits for the next tick. | A keeper's pause would then stop a quiet node for up to 200 ms. |

No promise rests on the fourth keeper. A confirmed entry is on three, of which two are honest and answer for it, and a spare one whose node dies fetches the rest from them.

## On many machines again

With the changes above, 115 such machines opened the book at 2,700 contracts a second at first and 1,500 later. Traders received 4.7 messages for each end, and
hubs that kept up 5 for each lease. That is one run, with other changes in it and the new drill, so it does not tell the changes apart.

**What is left.** The five slowest hubs had 10 s of mail queued, and received 8 to 13 messages for each lease. A few opens expired at their arm-by. Those are real repeats: by reading, a channel's proposal goes again
every two blocks, and an offer or signatures after 3, 6 and 12. Credit does not stop such a queue, since each node may have 64 rounds under way through a hub unasked, and sixty nodes then have 3,840.

Only one kind of repeat now waits. A settlement at maturity is not proposed again in a block that found an ask for credit unanswered, for a third of a window at most. `BurstsTest` had 85 such repeats
to an end that was a block and a half late, and has none on twenty seeds. Our first rule let them go once the grant came, but a grant needs no save and so overtakes the answers.

| not built | why not |
|---|---|
| The same rule for offers and channels' proposals | A node with few opens through a hub never asks it for credit, so it does not know that the hub is late. Hubs have no credit with each other at all. |
| Doubling waits between a channel's proposals | A hub that is five blocks late would get two repeats either way, and a proposal that a takeover lost would come again later. |
| A hub that is late tells each sender so, unasked | This is the step to try. It would both hold repeats back and take those 64 rounds down to a few. It needs a message, and a rule for a peer that lies. |
