# The full market on 115 machines, for 0.9.0

**Question.** Admission and classes of mail ended the collapse of a swamped node on one machine. Do the exit, the restarts and the tails now hold when each
process has only its own slow core, a hundred peers and real power cuts? One machine cannot say. Its exit borrows every idle core, its packets of mail are
full, and a killed process keeps what it had not synced.

**Size.** The machines are those of [the run of 0.7.0](takeover-and-exit-on-a-hundred.md), which found that no fewer hold the market. The scenario is
`many-machines.toml`, unchanged.

## The first run never opened its book

It was on d8993161, and opened 270 contracts a second, where 0.7.0 had opened 1,150. I gave it up after 13 minutes, and it cost 55 core-hours. The median
machine was two thirds idle, and one traders' machine was full. The host took a fifth of its core, and the rest ran slowly too.

| after five minutes of the book | the full machine | its neighbour |
|---|---|---|
| Contracts | 2,013 | 2,090 |
| CPU of the node, s | 188 | 65 |
| Messages received | 26,478 | 11,168 |
| A save, ms | 142 | 11 |
| An open, s | 8.3 | 0.5 |

I replaced that machine, and its node came back from its keepers in under 20 s. The rate rose only to 340, because the next slowest took its place. That one
hosted hubs and a keeper, and the host took a third of its core. So a slow machine is the usual case among a hundred, and four things made it worse.

- **Work grew with lateness.** The node pinged the peers of every slow request, to be able to say whom it waited for. Finding those peers took a fifth of its
  parties' thread.
- **Nobody spared a slow keeper.** A node paces its commits by its quorum, and the slow keeper was always the fourth. It took every commit of twelve nodes, on
  the core that its hubs needed.
- **Commits were three quarters of a quiet node's packets:** 39 a second to each of four keepers, for seven ends of opens.
- **The drill began its opens strictly in order,** so one full node stopped all the others.

[The page on quiet nodes](quiet-nodes.md) has the fixes.

**Wrong guesses.** I took the extra messages for offers that were sent again, and the 783 connections of that machine for ours. The first were mostly pings,
and 690 of the second belonged to the machines' tunnels. I also suspected admission, but no command ever waited for it.

## The second run

It was on 5de2d671, which also had the quick restarts, deltas and placement by load. The machines were new ones, and none was replaced. With two trials of
compilers it cost 125 core-hours. The audit was clean, and [another page](figures-of-0.8.0.md#the-full-market-on-115) has the figures.

| | 0.7.0 | 5de2d671 | goal |
|---|---|---|---|
| The exit, s | 168 | 69.9 | 20 |
| Updates' p99 at peak, ms | 536 | 156 | 100 |
| Updates with no outcome in 30 s, in the exit | 288,404 | 6,637 | none |
| Keepers count after the power cut, s | 99 and 176 | 18 and 39 | 15 |
| The book, s | 1,303 | 1,038, and 3.8% of it never opened | 650 |

**Every goal in that table is still missed.** Each figure is from one run, on different machines, so no change's own gain can be read from it. The book's time
is not comparable either, since the drill now passes over a full node, and gives up an open after its last try.

**The book.** It began at 2,700 opens a second, and went on at about 1,600. The five slowest machines of hubs had 2,500 to 8,200 messages queued, and received
8 to 13 for each lease, where the others had 5. So some repeats are left. Opens through them ran past their arm-by, and the drill tried 141,754 again. The last
two minutes opened only what had waited for those hubs.

**The exit.** The ledger funded 99.7% of the pots in six blocks, by 11.3 s, and the rest by 14.9 s. After 19 s, 91% of the leases were repaid. Three of the six
machines that had lost power were still full when the exit began, and the last repayments came just as two of them caught up. I did not trace single leases.
[The page on compilers](compilers-on-one-core.md) has why they stayed full.

**Beside it, on one machine.** `short-exit.toml` ran alternately on 0.8.0 and on e24c33db, which has admission and classes of mail but none of the later work on
speed. The exits took 18.8, 13.9 and 14.6 s, against 12.2, 15.4 and 14.8. The host held back the first of those runs the most. So ending the
collapse neither cost nor gained anything that shows on a quiet machine.

## The third run

Does a one-core node without the optimising compiler end the exit's tail, and what does it cost hubs in the book and the exit? Only traders' nodes were compared,
under updates alone. The same scenario on as many machines had [an answer](compilers-on-one-core.md) before its first fault: that build refused
updates at peak, so I took the change back.
