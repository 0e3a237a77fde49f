# The figures of release 0.4.0

These stood in the manual of 0.4.0. They were measured on that release or earlier, before fast hand-offs and sealed records.
[Full-size runs](full-size-runs.md) says which build gave each of those on one machine, which had 32 cores.

## Scenarios on one machine

| scenario | result | updates |
|---|---|---|
| `mass-exit.toml` | 12,000 contracts repaid in 85.5 s at one a transaction. 456 stale claims answered within a block. | 20,000 a second, p99 49 ms |
| `pile-up.toml` | All 40,000 leases handed off in time, and no channel closed. | 20,000 a second, p99 48 ms |
| `torn-installs.toml` | 2,993 opens a second with none failed. Then 25,614 torn installs, none stuck. The hub serves again in 4.7 s, and in 26 s from an empty disk. | |
| `storm.toml` | 631 stale claims answered in their windows, and no deadline missed. | None failed |
| `life.toml` | Renewals and hand-offs, and then everyone cashes out to the cent. | |

Each is one run, with a clean audit and every one of its own goals met. Tests ran beside `storm`, `life` and part of `mass-exit`.
Both p99s are close to their goal of 50 ms.

## Against the baseline and a peer

```sh
drill/measure scenarios/speed.toml even
```

The market has 200 hubs, 10,000 traders and 80,000 contracts, and each measured phase lasts 6 s. The [baseline](baseline.md) is the first build that ran a contract's whole life.
It and the measured build ran the same file alternately, three times each, with nothing else in the machine. Both load generators ran on ZGC. Each cell is the median, with the
worst run in brackets.

| | baseline | measured | goal |
|---|---|---|---|
| Opening the book from a cold start, s | 30.1 (46.4) | 23.7 (23.7) | |
| **20,000 even updates a second** | | | |
| p50, ms | 21.6 (27.2) | 10.9 (11.4) | |
| p99, ms | 34.9 (57.1) | 19.9 (21.7) | 25: met |
| cores | 12.2 (13.5) | 8.2 (8.3) | 6: missed |
| signatures made, and checked, an update | 2.00, 2.00 | 2.00, 2.00 | |
| **20,000 skewed updates a second** | | | |
| p50, ms | 21.3 (22.0) | 11.9 (12.1) | |
| p99, ms | 35.9 (44.3) | 23.6 (24.2) | 25: met |
| cores | 10.8 (11.1) | 8.4 (8.5) | |
| signatures made, and checked, an update | 1.63, 1.63 | 1.74, 1.74 | |
| **3,000 opens a second through one hub** | | | |
| p50, ms | 189 (271) | 59 (62) | |
| p99, ms | 843 (2,818) | 115 (115) | 150: met |
| cores | 21.9 (22.0) | 16.2 (16.3) | |
| signatures made, and checked, an open | 14.0, 29.3 | 14.7, 30.2 | |
| **100,000 updates a second offered:** p99, ms | 6,767 (7,336) | 1,226 (1,440) | 50: missed |
| Memory, GB | 13.1 (13.3) | **14.5 (14.6), which is worse** | |

No request failed, and every audit was clean. The baseline's first run had a crowded host, so its worst figures overstate the gain.
Memory is higher because a busy node [touches its whole heap](disk-stalls.md) when it starts.

On the full book at 20,000 even updates a second, the threads that run the traders use about 55% of the CPU, their sockets 12%, the keepers 20% and the API 6%.
[Short waits cost about a core](short-waits.md) of the total.

### The Lightning Development Kit

After each of the six runs, LDK 0.0.106 ran on one core of the same machine, through its Java bindings on Java 17:
6 s to warm up, then 4 s of co-signed fee updates. Its harness is not part of this repository.

| | updates a CPU-second | p50, ms |
|---|---|---|
| Keelrow, 20,000 even updates a second | 2,430 (worst 2,404) | 10.9 |
| LDK, as fast as one channel goes | 393 (336 to 420) | 3.2 |

That is 6.2 times the durable updates for the same CPU, against a goal of 10, or 5.7 from our worst run against its best. LDK answers sooner.
The two do not do the same work:

| | Keelrow | LDK |
|---|---|---|
| An update | A contract's mark, signed by both ends | A channel's new fee, with both commitments signed and the old ones revoked |
| Parties | Separate processes, over TLS on loopback | Both on one thread, over Noise in memory |
| Durability | Three saves, each sent to three keepers and synced at two or more | Monitor updates synced to a local file |
| Batching | Many contracts share a frame and a sync, but no signature | None |
| Also counted | The client API, the ledger's replicas, idle hubs | No API and no chain monitor |

## Other work

```sh
drill/measure scenarios/lopsided.toml
drill/measure scenarios/month-end.toml
```

Each ran once, with 50 hubs, 2,000 traders and 30,000 contracts. These are the loads offered, not the most that the system can take.
No request failed, and both audits were clean.

| work | p50, ms | p99, ms | cores | signatures made, checked |
|---|---|---|---|---|
| One contract gets 5,000 updates a second from both ends | 6.8 | 11 | 2.8 | 0.35, 0.35 |
| 20,000 updates a second, and one trader has about 40% of the book | 10.5 | 26 | 11.3 | 2.00, 2.00 |
| 1,500 closes a second | 17 | 42 | 19.3 | 23, 38 |
| 1,000 re-routes a second | 43 | 77 | 15.3 | 35, 67 |
| The whole book renews in 17 s, beside 5,000 updates a second, whose latency this is | 8.6 | 43 | 12.5 | 10, 25 a renewal |
| The whole book matures and is settled within 18 s | | | 11.0 | 22, 38 a contract |

Closes and re-routes are the dearest work, and no run warms the compiler up for them. Renewals and maturities are
spread over the 11 s that the book took to open.

These larger runs were made once each, beside other work. Their audits were clean.

| scenario | result | goal |
|---|---|---|
| `month-end-at-once.toml`: a hub with 400,000 contracts loses its disk | It serves again in 6.9 to 7.4 s, over the runs of that scenario. | 60 s: met |
| Then 600,000 contracts mature in one block | 99.9% are settled in 150 s and the rest in 20 more, on 19 cores and 20 GB. | |
| `renewal-at-once.toml`: all 1.5 million leases fall due in one block | 96% are renewed in 6 minutes and 99.8% in 8, on 21 cores and 22 GB. 5,000 updates a second have a p50 of 0.2 s and a p99 of up to 1.4 s meanwhile, and none fails. | |
| `hour.toml`: 30,000 contracts, with 2,000 updates, 20 opens and 20 closes a second | Memory goes from 3.9 to 4.3 GB, and disk from 4.4 to between 5.7 and 6.6 GB. | flat: missed |

Disk grows because events, request ids and ended contracts are kept for at least 45 lease lengths, which is 90 days.

## Many machines

[The journal](many-machines-runs.md#runs-from-020-to-040) says which build gave each, and has the repeated runs.

Every audit was clean: on 12 to 100 machines through power cuts, partitions or lost machines, and on 250 with no faults. **Most speed targets are missed.**

| target | result |
|---|---|
| 12 machines: nothing confirmed is lost through any fault | Met. |
| 100 machines: the full market at 20,000 updates a second, p99 under 50 ms | All confirmed, but p99 is over 130 ms. |
| On 100, with a machine lost: the pile-up and the mass exit | Every deadline met and every cheat answered. The updates' p99 is missed several times over. |
| On 100: torn installs at 3,000 opens a second | Nothing stuck or lost. With hub 0 on the slowest machine no open expires, but p99 is 26 s, and 1% take over 30 s. |
| Each machine keeps 80% of its rate at p99 under 100 ms, and 250 carry 200,000 a second | Missed: 240 a second for each of 25 machines, 240 on 100, and 200 on 250, which is 50,000. On slower hosts, 100 machines reached only 160. |
| 1,000 machines | Not run, since 250 missed. |

## The machines

They were virtual, with one AMD EPYC core and 4 GiB each unless a section says otherwise, on JDK 25. The drill ran on others, of 2 to 8 cores.
Each figure is from one run, and most runs had another beside them. The hosts drifted: on the same machines, the same program had a p99 of 65 ms and, 13 minutes later, 121 ms.

- Their network went through tunnels that ran on the same core and took about half of its busy time. A round trip took about 2 ms.
  Every 2 s the tunnels took more of every core at once, and [half of the slowest updates](many-machines.md#after-030) fell then.
- One machine could be three times as slow as another. Above about 75% busy, a machine lost its core to the host for 30 to 50 ms at a time.
  The few that do so set the p99.
- *Busy* is from `/proc/stat`, tunnels included: the median machine, and in brackets the busiest.

```sh
keelrow drill SCENARIO --lay-out net --hosts hosts.txt --hub-share 0.3
keelrow run FOLDER                                    # on each machine
keelrow drill SCENARIO --attach net --report report.json
```

[drill.md](../docs/internals/drill.md#on-many-machines) explains these. A request fails if it is not confirmed in 30 s. A *lost* machine is destroyed with
its disk, and a new one takes its address and keys.

## Faults, on 12 machines

[`outside-faults.toml`](../scenarios/outside-faults.toml): 500 updates and 10 opens a second, with closes, re-routes and hand-offs. Three
machines had a replica, and nine a node and a keeper. Those were 40 to 100% busy. The audit was clean over 648,024 operations, and balanced
to the cent after every channel had closed. A power loss drops what was not synced.

| fault | effect | updates that failed |
|---|---|---|
| Power loss: hubs and a keeper | Serves again in 33 s. 26 opens failed. | 0 |
| Power loss: traders and a keeper | Serves again in 25 s. | 0 |
| Power loss: the ledger's leader | Another led 1 s later. | 0 |
| Power loss: all 12 at once | Nodes serve again in 21 to 33 s. The longest gap between blocks was 14 s. | 371 |
| A machine of hubs is lost | Away for 79 s, of which 33 s after its start. 399 opens failed. | 0 |
| Three machines cut off for 12 s, both ways and then one way | The slowest update took 15 s. | 0 |
| One disk at 20 operations a second | p99 68 ms, against 77 with no fault. | 0 |
| One disk full for 22 s | Its node stopped, and served again 26 s after space was freed. | 2,219 |
| 2% of packets lost, on every machine | p99 106 ms. | 0 |
| Four clocks an hour ahead | None. | 0 |
| Two sites 80 ms apart | p50 189 ms, p99 508 ms. | 0 |
| A keeper and a replica replaced | Each caught up within 10 s of being admitted. | 0 |
| Rolling restart, a machine every 27 s | A node took 19 to 43 s, so restarts overlapped. Wait for `keelrow status` between machines. | 3,078 |

After the audit, a newcomer [joined](../docs/desk.md#joining) from a further machine, and opened a channel and a contract.

## The full market, on 100 machines

[`many-machines.toml`](../scenarios/many-machines.toml): 200 hubs and the keepers on 29 machines, and 30,000 traders on 68. Hub 0 had eight cores, and the three replicas and
the next two hubs had four. Hub 0's machine was lost as the exit began, and a third of its neighbours cheated. There were four [drivers](../docs/internals/drill.md#on-many-machines), so the skew was
flatter than with one. No update failed, and the audit was clean over 8.8 million operations.

| | result |
|---|---|
| All 1,500,000 contracts opened, with none expired, in | 754 s |
| 20,000 updates a second, skewed: p50 / p99 ms | 45 / 135 |
| The same, even | 44 / 146 |
| Busy then: traders; hubs | 62% (83%); 51% (93%) |
| Skewed, during the exit | 87 / 637 |
| Busy then: traders; hubs | 59% (89%); 95% (99%) |
| 379,975 contracts handed off, and the other hubs repaid | 148 s |
| All 2,145 stale claims answered within | 2 blocks |

During the exit one hubs' node stopped serving two or three times, for up to 11 s.
Traders sent their own hand-offs, a few to a place, 50 blocks after their channel's claim. So an exit whose hubs had not finished by then slowed down further.

## Three failures, on 100 machines

These are the [scenarios](../scenarios) of those names without their `[[fault]]` entries, in whose place a real machine was lost.

| scenario | what was lost | result | updates |
|---|---|---|---|
| `pile-up` | A machine of hubs, for 121 s | All 40,000 leases were handed off in time, and no channel closed. | 20,000 a second: p50 42 ms, p99 189 ms, none failed. Traders 55% (72%) busy. |
| `mass-exit` | Hub 7, for 226 s | 12,000 contracts repaid in 86 s. All 456 stale claims were answered within a block. | 20,000 a second: p50 37 ms, p99 216 ms, none failed. |
| `torn-installs`, `--hub-share 0.4` | Hub 3, which had 8 cores: its power, then the machine. It was away for 8.5 s and 118 s. | Of 44,473 torn installs, 27,229 completed and 17,244 were refunded. 19,881 opens expired, all begun in the faults' phase. | 2,000 a second: p50 22 ms, p99 89 ms, none failed. |

### Opens

Every open of `torn-installs` crosses hub 3, which had 8 cores, and about two in five also cross hub 0. Hub 0 had the slowest one-core machine, and sets the rate. There was no fault.
Each cell has p50 / p99 in ms of the opens that took under 30 s, and the share that did not.

| | 1,000 a second for 15 s | then 3,000 for 10 s | and for 30 s more | expired |
|---|---|---|---|---|
| opens | 391 / 4,293 | 1,808 / 17,285, 0.1% | 2,546 / 25,838, 1.3% | 0 |

Opens [wait at their senders](../docs/programs.md#commands) while a hub is behind. That does not make it faster, so give more than one core to one that may get 1,000 opens a second.

## Rising rates

[`rate-steps.toml`](../scenarios/rate-steps.toml) with `--hub-share 0.22`, and `--scale` 1, 4 and 10, on one build with one, four and six drivers. Updates are even over the contracts, for
15 s a step after 100 s of warming up. Each cell has p50 / p99 in ms, and how busy the traders' machines were. No update failed.

| a second, for each machine | 25 machines | 100 machines | 250 machines |
|---|---|---|---|
| 80 | 29 / 55, 41% (50%) | 31 / 49, 37% (50%) | 32 / 60, 37% (66%) |
| 120 | 29 / 51, 48% (54%) | 33 / 58, 44% (60%) | 34 / 67, 41% (66%) |
| 160 | 31 / 59, 55% (66%) | 34 / 63, 49% (73%) | 35 / 69, 45% (76%) |
| 200 | 31 / 65, 58% (67%) | 34 / 65, 52% (79%) | **37 / 80**, 50% (93%) |
| 240 | **33 / 68**, 62% (75%) | **35 / 91**, 56% (89%) | 38 / 116, 54% (93%) |
| 320 | 36 / 120, 65% (85%) | 40 / 276, 62% (99%) | 44 / 212, 61% (98%) |
| 400 | 38 / 92, 66% (82%) | 46 / 352, 68% (100%) | 55 / 821, 69% (100%) |
| 600 | 49 / 499, 77% (87%) | 105 / 1,316, 85% (100%) | 207 / 1,566, 91% (100%) |
| **Every step up to this had p99 under 100 ms** | 6,000 | 24,000 | 50,000 |

On 25 machines the step of 10,000 was also under 100 ms, and against that 250 machines keep half of their rate. The hubs' machines, which run the keepers, were 43 to 59% busy at the median.
The last steps are too short to show that such a rate can be kept up.
