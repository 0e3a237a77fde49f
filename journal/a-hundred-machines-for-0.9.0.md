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
