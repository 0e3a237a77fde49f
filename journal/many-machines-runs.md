# Many machines: earlier and repeated runs

All but those of the [last section](#runs-from-020-to-040) were made on builds shortly before 0.1.0. [The manual](figures-of-0.4.0.md#many-machines) has the latest.

On one-core machines the audit stayed clean through every fault tried, but **the speed targets were
missed**. 250 and 1,000 machines were not run: no more than 186 could be had at once, so the largest
network had 100.

| target | result |
|---|---|
| 12 machines: nothing confirmed is lost | Met, in three runs. |
| 100 machines: 20,000 updates a second, p99 under 50 ms | All confirmed, but p50 88 ms and p99 567 ms. 7% of the book failed to open. |
| 100 machines: the busiest hub is lost | 356,243 contracts repaid in 86 s, and a clean audit. |
| 100 machines: the pile-up | All 40,000 leases handed off in time, at a quarter of the update rate. |
| Highest rate with p99 under 100 ms | 2,000 a second on 25 machines, and 4,000 on 100. A run on 74 missed it at 3,000. |
| Each machine keeps 80% of its rate as the network grows | Missed: 50% from 25 machines to 100, in steps that double. |

The full market and the torn installs ran on a build whose parties sent
[bare hand-offs](bare-hand-offs.md). Later ones show their signatures, which takes more blocks,
and those two runs have not been repeated.

## The machines

They were virtual, with AMD EPYC cores and 4 GiB a core, on JDK 25. Each had one core unless a
section says otherwise. The drill ran on one more, with 4 cores for 12 machines and 8 for the rest.

Their network went through tunnels that ran on the same cores, and took about 30% of a loaded one.
The host took up to 26% more. One machine could be twice as slow as another, and the slowest sets
the p99. Each figure is from one run. *Busy* is from `/proc/stat`, and includes both.

```sh
keelrow drill SCENARIO --lay-out net --hosts hosts.txt --hub-share X
keelrow run FOLDER                                    # on each machine
keelrow drill SCENARIO --attach net --report report.json
```

[drill.md](../docs/internals/drill.md#on-many-machines) explains these. Three machines run only a ledger replica.
Each of the others runs a node and a keeper.

## Faults, on 12 machines

[`outside-faults.toml`](../scenarios/outside-faults.toml) with `--hub-share 0.3`: 8 hubs, 400 traders,
5,000 contracts; 500 updates, 10 opens, 5 closes and 2 re-routes a second, and some hand-offs. The
median machine was about 70% busy. The rolling restart and the faults marked † were in two shorter
runs of the same load, the † one with `-XX:TieredStopAtLevel=1`. All three audits were clean, over 609,026 operations. The first also closed
every channel, and balanced to the cent.

A power loss drops what was not synced. A request fails if it is not confirmed in 30 s.

| fault | effect |
|---|---|
| Power loss, a machine of hubs | Serves again in 31 to 40 s. No update failed. Opens across it waited, or expired. |
| Power loss, a machine of traders | Serves again in 21 s. No update failed. |
| Power loss, a keeper | Each of those machines had one. No other node stopped serving. |
| Power loss, the ledger's leader † | Another led within 2 s. The longest gap between blocks was 2.3 s. |
| Power loss, all 12 at once | Nodes serve again in 24 to 41 s. 5,418 updates failed, counting the full disk that followed. |
| A machine replaced by an empty one † | Its node and keeper caught up within 20 s of their start. It was away for 71 s in all. |
| 3 machines cut off for 12 s, both ways and one way | No update failed. The slowest took 20 s. |
| One disk at 20 operations a second | No update failed, and no node stopped serving. |
| One disk full for 20 s | Its node and keeper stopped. The node served again within 5 s of space being freed. |
| 2% of packets lost, on every machine | No update failed. p99 149 ms or less. |
| Half of the clocks an hour ahead | No update failed. |
| Two sites 80 ms apart | No node stopped serving. The slowest update took 0.7 s. |
| Rolling restart, a machine every 20 s | A node took 19 to 42 s, so restarts overlapped, and 10,298 of 94,838 updates failed. Wait for `keelrow status` between machines. |

A restart is slow because the JVM loads its classes on a core that is already busy. The API came up
after 12 to 14 s, and the restore took 3 to 4 s.

## The full market, on 100 machines

[`many-machines.toml`](../scenarios/many-machines.toml) with `--hub-share 0.4`: 200 hubs on 39 machines
and 30,000 traders on 58. 94 machines had one core. The replicas and hub 0 had four, and the next two
hubs two. This run and the first two on 12 machines came before the [settings for one
core](#settings-for-one-core).

The book took 1,017 s, and only 1,391,883 of its 1,500,000 contracts opened. 362,844 opens missed their
arm-by and were tried again. All 441,592 that had locked funds and never finished were refunded.

| updates a second | skew | p50 ms | p99 ms | failed | median machine busy |
|---|---|---|---|---|---|
| 5,000, the first 40 s | 0.99 | 37 | 275 | 0 | 52% |
| 10,000 | 0.99 | 51 | 299 | 0 | 59% |
| 20,000 | 0.99 | 88 | 567 | 0 | 65% |
| 20,000 | 0 | 120 | 2,619 | 0 | 66% |
| 5,000, hub 0 lost | 0.99 | 29 | 122 | 0 | 47% |
| 5,000, during the exit | 0.99 | 55 | 24,003 | 3,847 of 852,206 | 68% |

At 20,000 a second the busiest machines were at 99 to 100%.

Hub 0's machine was then cut off, and lost its power and its disk. 31 s later its neighbours disputed
their 6,498 channels with it. Its 356,243 contracts were all handed off, and the other hubs repaid in 86 s. The last
verdict came at 154 s. Started on an empty disk, the hub served again in 20 s. The audit was clean
over 4,888,758 operations.

## Torn installs and the pile-up

**Torn installs**, on 74 one-core machines and one of 8 cores for the hub: 40 hubs, 4,000 traders, and 1,000 opens
a second through that hub. That is a third of the target, and already too many: p50 was 1.7 s before any fault. Its machine lost
power, and served again in 9.5 s. It then lost its disk for 100 s, while its neighbours took what it had
half signed to the ledger. Of 20,197 torn installs, 11,684 completed and 8,513 were refunded. None was
stuck, and the audit was clean.

**The pile-up**, on the same 100 machines as the full market: 40,000 of 120,000 leases end in one block, at one
contract a transaction, under 5,000 updates a second. A machine of hubs lost its power and its disk, and was
away for 67 s. All 40,000 were handed off in time, and no channel closed. No update failed, p50 was 50 ms and
p99 205 ms. The audit was clean.


## Rising rates

[`rate-steps.toml`](../scenarios/rate-steps.toml) with `--hub-share 0.09`, and `--scale 3` on 74
machines. Updates are even over the contracts, for 15 s a step after 100 s of warming up.

| 25 machines: a second | p50 ms | p99 ms | busy | 74 machines: a second | p50 ms | p99 ms | busy |
|---|---|---|---|---|---|---|---|
| 1,000 | 39 | 89 | 49% | 3,000 | 46 | 175 | 52% |
| 2,000 | 44 | 91 | 61% | 6,000 | 54 | 267 | 61% |
| 4,000 | 51 | 169 | 65% | 12,000 | 70 | 1,175 | 73% |
| 6,000 | 59 | 167 | 78% | 18,000 | 98 | 2,724 | 81% |
| 9,000 | 83 | 308 | 81% | 27,000 | 144 | 4,620 | 89% |
| 13,000 | 118 | 886 | 88% | 39,000 | 237 | 5,493 | 96% |
| 18,000 | 276 | 1,693 | 94% | 54,000 | 425 | 5,648 | 99% |
| 24,000 | 267 | 1,903 | 96% | 72,000 | 652 | 5,460 | 100% |

*Busy* is the median machine. No update failed, and both audits were clean. The last steps were too
short to show that such a rate can be kept up. An earlier run on 25 machines, with the same settings,
gave a p99 of 124 ms at 2,000 a second, so that result is marginal. On 74, at least three machines were at
100% from the first step.

On 100 one-core machines the scenario had 32 hubs, 4,000 traders and 20,000 contracts, 80 s of warming up at
8,000 a second, and steps of 12 s. No update failed, and the audit was clean.

| updates a second | p50 ms | p99 ms | busy |
|---|---|---|---|
| 1,000 | 30 | 64 | 33% |
| 2,000 | 35 | 71 | 41% |
| 4,000 | 43 | 88 | 52% |
| 8,000 | 52 | 116 | 65% |
| 16,000 | 69 | 216 | 77% |

## Settings for one core

A process that found one core committed every 8 ms, synced a keeper's disk every 4 ms, used the serial
collector with a young generation of 64 MB, and lowered the compiler's priority.

## Runs from 0.2.0 to 0.4.0

These go with [the manual's figures](figures-of-0.4.0.md#many-machines), which say how they were measured.

**Faults on 12 machines.** That run was on 0.2.0. The power losses, partitions, packet loss and an emptied disk were repeated on 25 machines shortly before
0.3.0, at 2,000 updates a second. The audit was clean, and only the loss of all power failed any update.

**Three failures on 100 machines.** They ran before 0.3.0, and the mass exit before nodes shared a connection.

**The full market on 100 machines** ran twice, with no failed update and clean audits. The manual has the second run.

| | first run | second run |
|---|---|---|
| All 1,500,000 contracts opened in | 683 s | 754 s |
| Opens that expired and were retried | 2,212 | 0 |
| 20,000 updates a second, skewed: p50 / p99 ms | 36 / 122 | 45 / 135 |
| The same, even | 35 / 133 | 44 / 146 |
| Busy then: traders; hubs | 55% (87%); 45% (63%) | 62% (83%); 51% (93%) |
| Skewed, during the exit | 59 / 641 | 87 / 637 |
| Busy then: traders; hubs | 51% (89%); 86% (95%) | 59% (89%); 95% (99%) |
| 379,975 contracts handed off, and the other hubs repaid | 136 s | 148 s |
| All stale claims answered within | 2 blocks, of 2,302 | 2 blocks, of 2,145 |

In the first run's even phase, one traders' machine lost 40% of its core to the host. In each exit one hubs' node stopped serving two or three times, for up to 11 s.
The second run, on other machines, had 0.4.0's rule that keeps a slow hub's proposals from being [starved](slow-hubs.md#opens-that-expired-in-a-book). The first lacked it.

Traders send their own hand-offs, a few to a place, 50 blocks after their channel's claim. So an exit whose hubs have not finished by then slows down further.

**Opens through a one-core hub.** Each cell has p50 / p99 in ms of the opens that took under 30 s, and the share that did not.

| | 1,000 a second for 15 s | then 3,000 for 10 s | and for 30 s more | expired |
|---|---|---|---|---|
| Shortly before 0.4.0 | 391 / 4,293 | 1,808 / 17,285, 0.1% | 2,546 / 25,838, 1.3% | 0 |
| 0.3.0, on the same machines | 374 / 3,047 | 2,029 / 23,429, 4% | 1,543 / 29,590, 21% | 98 |

**Rising rates** ran twice on 100 machines.

| a second, for each machine | 25 machines | 100 machines | 100 again, on slower hosts | 250 machines |
|---|---|---|---|---|
| 80 | 29 / 55, 41% (50%) | 31 / 49, 37% (50%) | 36 / 75, 44% (59%) | 32 / 60, 37% (66%) |
| 120 | 29 / 51, 48% (54%) | 33 / 58, 44% (60%) | 38 / 92, 49% (72%) | 34 / 67, 41% (66%) |
| 160 | 31 / 59, 55% (66%) | 34 / 63, 49% (73%) | **40 / 98**, 54% (76%) | 35 / 69, 45% (76%) |
| 200 | 31 / 65, 58% (67%) | 34 / 65, 52% (79%) | 43 / 121, 59% (83%) | **37 / 80**, 50% (93%) |
| 240 | **33 / 68**, 62% (75%) | **35 / 91**, 56% (89%) | 46 / 178, 64% (88%) | 38 / 116, 54% (93%) |
| 320 | 36 / 120, 65% (85%) | 40 / 276, 62% (99%) | 56 / 404, 71% (100%) | 44 / 212, 61% (98%) |
| 400 | 38 / 92, 66% (82%) | 46 / 352, 68% (100%) | 71 / 532, 79% (100%) | 55 / 821, 69% (100%) |
| 600 | 49 / 499, 77% (87%) | 105 / 1,316, 85% (100%) | 221 / 1,966, 92% (100%) | 207 / 1,566, 91% (100%) |
| **Every step up to this had p99 under 100 ms** | 6,000 | 24,000 | 16,000 | 50,000 |

Between the two runs on 100, the same machines ran 0.3.0, with a p99 of 75 ms at 200 a second for each. So what has changed since is smaller than the hosts' drift.
A network of 25 with about half of its nodes and keepers on 0.3.0 ran the same steps, with no failure and a clean audit.
