# The run on 1,000 machines

**Question.** Does the whole market stay right through its faults on 1,000 machines, where each node has hundreds of peers? On one machine a node has about
twenty, and [on 115](takeover-and-exit-on-a-hundred.md), whose audit was clean, about a hundred. The goals are a clean audit, an exit's armed leases repaid in 20 s,
and a p99 of 100 ms at peak.

**Answer.** It stays right: the audit was clean through five faults. **Both goals for speed are missed.** [Another page](figures-of-0.8.0.md#many-machines) has the table.

## The run on 0.7.0

It was on ae4fc8be, and took 746 core-hours. A rehearsal on one machine, at a hundredth of the size, had tried the scripts. The drill now writes its report
after every phase, and we copied that once before the audit.

| step | took |
|---|---|
| Getting the machines | 11 minutes |
| Copying 360 MB to each, and starting | 6.5 minutes |
| Attaching to 1,924 processes, until the first opens | about 30 s |
| Opening the book | 485 s, of which the last 14,000 contracts took 77 |
| The phases | 305 s |
| Waiting for the last replies | 246 s |
| The audit | about 170 s |

No process had to be helped. Four machines lost some of their links for a while, which we had not planned. Hub 0 served again 20 s after it was
started with an empty folder.

**The faults came late**, since a cut takes seconds and each waited for the one before. The drill saw them at 138, 177, about 215 and 269.5 s, and not at 133, 167, 208
and 250. So hub 0 was still alive for the first 10 s of its exit, in which most leases were repaid.

### The exit

| seconds after the word | 3.6 | 7.7 | 12.1 | 16 | 58 | 148 | 264 | 278 |
|---|---|---|---|---|---|---|---|---|
| Leases repaid | 6% | 51% | 92% | 93% | 94.3% | 94.3% | 95.6% | 100% |

Every pot was funded after 14 s. On 115 machines, with the hub dead throughout, half of the leases took 18 s.

The rest appears to have waited for the two busiest traders, though I did not trace single leases.

- Each was alone on a machine with one core, and one of them was the fullest traders' machine in every phase up to the power cut: 97% at peak. The one that I looked at
  lost a quarter of that core to its host, and was never idle from the burst of opens until the audit.
- Updates began to take over 30 s in that burst, before the fifty machines were cut. The load does not slow down for late answers, so the backlog grew until the
  phases ended, and took four more minutes to drain.
- The late repayments came about 1,000 at a time, and 12,000 came in the four seconds in which the last updates were answered.
- Both nodes stopped answering for 17 and 40 s on the way, and lost their keepers. One had an old generation of 2 GB that was full, so I take those for collections.

A party reads its mail in the order of arrival. The backlog's third of the time protects a repayment only once its message has been read, and so not from minutes of
updates that came first. Nothing was lost, and other neighbours did not wait.

### Wrong guesses

- I gave every larger machine to hubs and replicas, because hubs had held up the run on 115. Here the median hub's machine was a third busy at peak. The drill's
  layout also gives the first machines to hubs, so it cannot yet give the busiest traders more.
- I expected a keeper with four nodes to count again far sooner than one with eleven. The median was 64 s. In the two logs that I read it began after 15 to 22 s,
  and then took 14 to 20 s for its first node, beside a node that was catching up.
- An answer in a window's thirtieth and last block looked like a near miss. The figure is of the last answer that raises a claim, and further answers have the lowest
  lane, so full blocks may rightly hold them until then. I did not confirm that this was one.

### Not explained

About 23 s into the phases, 162 nodes gave the drill no answer for 3 to 5 s, all at once and with no fault. The first try saw the like.

### What to try next

- Read mail about channels and leases before mail about contracts, and refuse updates that cannot be answered in their time.
- Give machines to nodes by their load, whether they host hubs or traders.

## The first try, on 0.5.0

**Problem.** The whole market had to run once on 1,000 machines, through its five faults, with a clean audit. We could afford about 34 minutes of them.

**What happened.** `whole-market.toml` ran on `3c122275` through all of its phases. **Its report was never copied off the machines.** We had left that step to be done by hand after the audit, were cut off
from them first, and they were taken back when their time ran out. So nothing here shows that the audit was clean, or how long the exit took. [The figures of 0.5.0](figures-of-0.5.0.md) have the machines and the few latencies that we had read.

| step | took |
|---|---|
| Getting the machines | 10 minutes |
| Copying 240 MB to each, and starting | 3 minutes |
| The drill attaching to 1,884 processes, until the first opens | about 20 s |
| Opening the book | 295 s, of which the last 20,000 contracts took 47 |
| The phases | 305 s |
| Left for the dispute windows and the audit | 10 minutes |

The leader's replica was frozen and then killed, hub 1 and then 50 machines really lost power, and hub 0 was frozen and later started with empty folders. Those steps were scheduled, and we saw the effects of the last two in the log.

### What the log showed

- **Starting was not a problem.** No process had to be helped, and the book opened at up to 9,800 contracts a second. In all that is hardly faster than on 300 machines, so we take the busiest hubs to be the limit.
- **The median update took 26 to 27 ms** in each of the three phases that we read, faults included.
- **The drill saw outages of 6 to 12 s before any fault**, at eight processes or more, about 100 s into the phases. Most ended within half a second of each other, on unrelated machines.
  That points at the asker or its network: among so many machines, the tunnels delay the first packet to a peer that has been quiet. It was not traced, and the steady p99 was not read.
- **The power cut cost some updates over 30 s**, as on 300 machines.
- The ledger took all 6,498 claims on hub 0's channels, and 2,077 of the cheats' 2,145 stale claims.

### What we planned for the next run

Schedule the copying of the report, and the return of the machines, together with the faults. Have the drill's log copied as it grows. Read the steady phase before the faults begin.
It costs about 600 core-hours, of which 240 go before the first process starts. Run `many-machines.toml` on 100 with the same build, since the goal for p99 is a ratio to that, and [placement](keeper-placement.md) has changed since its last run.

## What would break at ten times this market

These are reasoned from the figures, and none was run.

| first | why |
|---|---|
| The ledger's blocks, in an exit | The busiest hub would have about 3.9 million contracts. At 72,000 hand-offs a block that is 54 blocks, or 110 s, and judging the pots would take over two hours. |
| The busiest hub's one thread | A party runs on one thread, and the book already waits for the busiest hubs. The seam by channel exists, but nothing uses it. |
| The directory | Each node takes all of it at its start. Ten times the nodes would each take ten times as much. |
| Connections | A traders' node talks to most others, so its updates would each be a packet to a quiet peer. |
| Fixings | Every node hears all of them. |
