# The run on 1,000 machines

**Problem.** The whole market had to run once on 1,000 machines, through its five faults, with a clean audit. We could afford about 34 minutes of them.

**What happened.** `whole-market.toml` ran on `3c122275` through all of its phases. **Its report was never copied off the machines.** We had left that step to be done by hand after the audit, were cut off
from them first, and they were taken back when their time ran out. So nothing here shows that the audit was clean, or how long the exit took. [The manual](../docs/performance-cluster.md) has the machines and the few latencies that we had read.

| step | took |
|---|---|
| Getting the machines | 10 minutes |
| Copying 240 MB to each, and starting | 3 minutes |
| The drill attaching to 1,884 processes, until the first opens | about 20 s |
| Opening the book | 295 s, of which the last 20,000 contracts took 47 |
| The phases | 305 s |
| Left for the dispute windows and the audit | 10 minutes |

The leader's replica was frozen and then killed, hub 1 and then 50 machines really lost power, and hub 0 was frozen and later started with empty folders. Those steps were scheduled, and we saw the effects of the last two in the log.

## What the log showed

- **Starting was not a problem.** No process had to be helped, and the book opened at up to 9,800 contracts a second. In all that is hardly faster than on 300 machines, so we take the busiest hubs to be the limit.
- **The median update took 26 to 27 ms** in each of the three phases that we read, faults included.
- **The drill saw outages of 6 to 12 s before any fault**, at eight processes or more, about 100 s into the phases. Most ended within half a second of each other, on unrelated machines.
  That points at the asker or its network: among so many machines, the tunnels delay the first packet to a peer that has been quiet. It was not traced, and the steady p99 was not read.
- **The power cut cost some updates over 30 s**, as on 300 machines.
- The ledger took all 6,498 claims on hub 0's channels, and 2,077 of the cheats' 2,145 stale claims.

## For the next run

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
