# Preparing for 1,000 machines

What grows with the network was looked for on few machines. [Keep-alives](resting-connections.md) were the first.

## The ledger's followers

**Keepers took the whole directory, again and again.** A snapshot has every listing and channel, which is about 110,000 statuses in the full market. A keeper asks for a new one whenever it first holds a record of an account, up to four times a second, and
it uses only its accounts' disputes. I found that by reading, and did not run 900 keepers without the fix. A keeper now follows without the directory. It asks by naming an account that cannot exist, so a replica of 0.4.0 just sends more.

**2,000 followers**, half as nodes and half as keepers, started at once from 20 machines against three replicas of two cores, with the full market's genesis and empty blocks. One run each, on different machines.

| | all were current after | oldest view meanwhile | replicas' own CPU for the first 100 s or so |
|---|---|---|---|
| The directory encoded for each snapshot | over 50 s | 21 s | 238 s |
| Encoded once for each height | 46 s | 10 s | 157 s |

Afterwards the replicas' machines were 10 to 33% busy in both. The start still fills them, and in both runs it cost elections. Over half of what remains is their network's cost for the bytes.
A node could keep its directory and ask only for changes. That is the next step, and at ten times this market it would be needed: 10,000 nodes would take ten times the directory each.

## Placement

Keepers sat on the hubs' machines, in fixed threes. Now each node, the busiest first, takes the three machines with the least work for each core, and a pair that already keeps a node counts as busier.
The weights are estimates from the run on 100 machines: an end costs three times what a hub does for a contract, and a keeper 0.15 of its node. They were not tuned, and the old placement was not run beside the new.
On 990 machines that gives 886 keepers of one to four nodes each, and about 200 machines of which no two keep one node. The busiest hubs' keepers land on the larger machines of the next hubs, and keep nothing else.

My first weights put a keeper beside the hub that every open of a scenario crosses. A hub that a scenario strains now counts as much as an end.

## The drill

- Every driver asked every node whether it served, and the leader asked again each second for its counters. Now only the leader asks, once a second among 1,000 nodes, and tells the others.
- Each driver had a skew of its own, so with ten the busiest contract would have had about a tenth of its updates. The ranks are now dealt round.
- The audit read 16 parties at a time from machines of one core. It now reads one for every eight nodes. That has not run at a size where it differs.
- The report has the machines' load, from each process's monitor. I first took disk bytes from Linux's count for each process. It charged a keeper that had restarted 87 GB for 1.9 GB of writes, and made an exit's extra bytes negative. They now come from the devices.

## The whole script on 25 machines

[`whole-market.toml`](../scenarios/whole-market.toml) at a tenth of its size, with real power losses. The replicas had two cores, hubs 0 and 1 four, 18 machines one, and two ran drivers. Four machines lost power together.
At this size half of the contracts cross hub 0, and a traders' machine has eight times the updates that it would have among 1,000. Both audits were clean.

| | first run | a later build, with the ahead-of-time cache |
|---|---|---|
| 150,000 contracts opened in | 274 s | 229 s |
| 2,000 updates a second: p50 / p99 ms; traders' machines busy | 34 / 65; 57% (68%) | 35 / 67; 50% (66%) |
| 4,000 leases share a deadline | none missed | none missed |
| The leader loses power: the longest gap between blocks in the whole run | 3.0 s | 4.2 s |
| Hub 1 loses power at 300 installs a second | back in 9 s, none stuck | back in 7.5 s, none stuck |
| Four machines lose power: nodes serve again in | 19 to 43 s | up to 31 s |
| Updates that failed, all from then on | 30,797 | 3,413 |
| Hub 0 is lost: 73,569 leases repaid in | 64 s | 17 s |
| 416 stale claims answered within | 1 block | 2 blocks |

**What broke was the restart on one core.** In the first run the slowest traders' machine took 43 s, and was still full and behind when the exit came, which is probably why that took 64 s.
With the cache and no load at all, a node took 10 to 16 s from its machine's start, on a core that its keeper also starts on.
