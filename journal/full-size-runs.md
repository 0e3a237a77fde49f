# What the full market showed that smaller ones did not

`scenarios/peak.toml` on one virtual machine with 32 cores, whose speed varies by up to a factor of two. One run each,
and not alternated, so a difference between two rows is not a measured gain or loss.

| build | beside it | book, s | even updates: cores, p99 ms | done of 100,000 a second | memory, GB | repaid, s | audit |
|---|---|---|---|---|---|---|---|
| 0.1.0, nearly | a build | 196 | 10.9, 51 | 89,000 | 22.8 | 123 | clean |
| 0.1.0 | many builds and drills | 259 | 16.8, 125 | 45,000 | 23.1 | | stopped by us |
| `3308e86` | many builds and drills | 344 | 10.7, 161 | 52,000 | 24.9 | 103 | clean |
| `2691dde` | nothing | 243 | 12.7, 69 | 74,000 | 22.5 | | **a keeper ran out of heap** |
| `abff889`, with the keepers' heap restored | the test suite | 280 | 12.8, 65 | 69,000 | 22.5 | 93 | clean |
| `a6272b1`, with merged signatures | small drills; syncs took up to 9 ms | 276 | 10.5, 28 | 70,000 | 23.6 | 57 | clean, but 199,738 of the fixing's marks took over 30 s |
| `d85d9e1`, the same product | nothing, on a quiet host | 134 | 5.8, 12 | all; p99 170 ms | 24.1 | 48 | clean |
| `4d66c42`, with the [bursts spread](bursts.md) | nothing, 70 minutes later | 183 | 9.2, 17 | all; p99 1.5 s | 23.2 | 47 | clean |
| `f229799` | two short builds; the host took up to a core away | 239 | 10.5, 26 | all; p99 4.7 s | 22.5 | 53 | clean |
| `a5004b6`, which is 0.3.0 | builds on six cores; a slow host | 268 | 11.3, 26 | all; p99 9.5 s | 22.9 | 64 | clean |
| `b0b0f96` | nothing; a slow host | 197 | 9.8, 21 | all; p99 2.4 s | 23.3 | 63 | clean |

**The keeper.** A keeper's heap held about 200 MB of live data in a benchmark, so we cut it from 768 to 512 MB to meet
the goal for memory, and did not try that at full size first. In the run of `2691dde`, the keeper that had been killed fell behind during
the exit, began to copy one node's records from a peer, and ran out of heap. The drill stops when a process ends by itself.
The heap is 768 MB again. [keeper-heap.md](keeper-heap.md) has what we later found.

**The gains did not show.** On 80,000 to 120,000 contracts, in alternating runs, CPU fell by a quarter and the p99 of even updates
was 19 to 27 ms. The one quiet run at full size is worse than 0.1.0's best on every line but memory. The host may have been slower,
or the work on small books may have missed what matters on a large one: reads from RocksDB are 14% of a trader's process there, and
each mark now makes one more. Only alternating runs at full size can tell, and we have none.

**Memory.** The parallel collector grows its old generation to the limit before it collects, so a limit meant for bursts
became the usual size: 3.5 GB for a hubs' process with 0.75 GB live. The limits are now what the processes should use.

**The host decides.** The sixth and seventh rows are one node, keeper and ledger. We had suspected three of our own changes for the failed fixing, and on the quiet host it took 9.5 s. That run met
the goals for the book's time, the cores, the opens, the fixing and the dying keeper. Seventy minutes later every thread, the drill's own too, needed half as much CPU again for the same work.

## The peak on a slow host and on a quiet one

`measured` is `b0b0f96`, on a slow host. The last column is the only run that had a quiet host, of `d85d9e1`, which is shortly before 0.3.0.
In alternating runs a smaller exit [may be 10% slower](exit-tail.md) on the later build than on 0.3.0.

| `peak.toml`: 200 hubs, 30,000 traders, 1.5 million contracts | goal | measured | quiet host |
|---|---|---|---|
| **The busiest hub, with 391,514 contracts, dies at peak: neighbours repaid** | 150 s | **63 s: met** | 48 s |
| The last verdict of that exit | | 151 s | 155 s |
| Updates during the exit, p99 | 50 ms | 301 ms: missed | 170 ms |
| 20,000 updates a second, skewed, p99 | 25 ms | 15 ms: met | 13 ms |
| The same, even | 25 ms | 21 ms: met | 12 ms |
| Cores for those | 6 | 9.8: missed | 5.8 |
| The same with a keeper dying, right after the next row | 25 ms | 54 ms, with that row's backlog: missed | 13 ms |
| 100,000 updates a second, p99 | 50 ms | 2.4 s: missed | 170 ms |
| 3,000 opens a second through one hub, beside 20,000 updates, p99 | 150 ms | 281 ms: missed | 55 ms |
| Opening the book | 150 s | 197 s: missed | 134 s |
| Marking every contract at a fixing | 15 s | 19.7 s: missed | 9.5 s |
| Memory at peak, and during the exit | 24 GB | 23.3 and 29.3 GB: met before the exit | 24.1 and 28.7 GB |
| Disk | 30 GB | 28.6 GB: met | 32.7 GB |
| The busiest hub serving again after a restart | 15 s | 6.4 s: met | 4.4 s |

## Which build gave the manual's figures for 0.4.0

| figures | build |
|---|---|
| `peak.toml`, the table of five other scenarios, and the comparisons with the baseline (`d02fadc`) and LDK | `b0b0f96` |
| `batched-exit.toml`, `lopsided.toml` and `month-end.toml` | `8ae5b29` |
| `renewal-at-once.toml` | `6435074` |
| `month-end-at-once.toml` and `hour.toml` | shortly before `a6272b1` |

The updates' p99 in `mass-exit.toml` and `pile-up.toml` was 49 and 48 ms. On another day, 0.3.0 had 26 and 27 ms.

## The peak of release 0.4.0

One run on a slow host, with nothing beside it. No request failed, and the audit was clean.

| `peak.toml`: 200 hubs, 30,000 traders, 1.5 million contracts | goal | measured |
|---|---|---|
| **The busiest hub, with 391,514 contracts, dies at peak: neighbours repaid** | 150 s | **63 s: met** |
| The last verdict of that exit | | 151 s |
| Updates during the exit, p99 | 50 ms | 301 ms: missed |
| 20,000 updates a second, skewed, p99 | 25 ms | 15 ms: met |
| The same, even | 25 ms | 21 ms: met |
| Cores for those | 6 | 9.8: missed |
| The same with a keeper dying, right after the next row | 25 ms | 54 ms, with that row's backlog: missed |
| 100,000 updates a second, p99 | 50 ms | 2.4 s: missed |
| 3,000 opens a second through one hub, beside 20,000 updates, p99 | 150 ms | 281 ms: missed |
| Opening the book | 150 s | 197 s: missed |
| Marking every contract at a fixing | 15 s | 19.7 s: missed |
| Memory at peak, and during the exit | 24 GB | 23.3 and 29.3 GB: met before the exit |
| Disk | 30 GB | 28.6 GB: met |
| The busiest hub serving again after a restart | 15 s | 6.4 s: met |

On a slow host the exit is short of cores, and [updates wait for them](exit-tail.md). Otherwise the ledger bounds it: on 0.4.0, 400,000 hand-offs needed 22 blocks.
One [run on a quiet host](full-size-runs.md#the-peak-on-a-slow-host-and-on-a-quiet-one) also met the goals for cores, opens, the book, the fixing and the dying keeper, but not those for memory or disk.

## The peak soon after the engine

These runs are of `6cacde94`, before [commits followed the saves](commit-pace.md). "This version" means that build.

The table is one run, with a build beside it while the book opened. The audit was clean, and no request failed.

| `peak.toml`: 200 hubs, 30,000 traders, 1.5 million contracts | goal | measured |
|---|---|---|
| **The busiest hub, with 391,514 contracts, dies at peak: neighbours repaid** | 18 s | **15.5 s: met** |
| Its hand-offs, all fast | 6 blocks | 25 MB, in 7 blocks, of which two were part full |
| Bonds locked until the pots are judged | | $2.0 million |
| CPU and disk writes for each lease until then, beyond those of the updates | 0.5 ms; 15 KB | 0.66 ms; 23 KB: missed |
| Updates' p99 until the hubs are repaid, over that before | 1.5 times | 2.0 s, or 48 times: missed |
| Updates in the 200 s from the hub's death, p99 | 50 ms | 1.2 s: missed |
| 20,000 updates a second, skewed, p99 | 25 ms | 29 ms: missed |
| The same, even | 25 ms | 31 ms: missed |
| Cores for those | 6 | 10.0: missed |
| The same with a keeper dying, right after the next row | 25 ms | 11 s, with that row's backlog: missed |
| 100,000 updates a second, p99 | 50 ms | 12 s: missed |
| 3,000 opens a second through one hub, beside 20,000 updates, p99 | 150 ms | 297 ms: missed |
| Opening the book | 150 s | 254 s: missed |
| Marking every contract at a fixing | 15 s | 24 s: missed |
| Memory at peak | 24 GB | 23.6 GB: met |
| Disk | 30 GB | 31.4 GB: missed |
| The busiest hub serving again after a restart | 15 s | 5.6 s: met |

The exit is within two blocks of the ledger's limit. It takes every core of the machine, which is why other updates wait.

`short-exit.toml` has the same exit in a book of 420,000 contracts. This version and release 0.4.0 ran it alternately, three times each, with clean audits.

| | 0.4.0 | this version |
|---|---|---|
| **Neighbours repaid, s** | 49.5, 56.7, 49.1 | **13.6, 21.5, 15.0** |
| Updates' p99 in the 60 s from the hub's death, s | 2.2, 3.5, 0.5 | 0.8, 2.6, 0.8 |
| Cores for 20,000 even updates a second | 8.3, 8.9, 7.5 | 9.8, 9.6, 9.3 |
| Their p50, ms | 8.2, 8.6, 7.7 | 16.0, 16.3, 15.5 |
| Their p99, ms | 19, 19, 16 | 44, 35, 32 |
| Opening the book, s | 79, 71, 67 | 82, 83, 91 |

So ordinary updates and opens are slower than in 0.4.0, which did not seal its records.
`batched-exit.toml` repaid 12,000 contracts in 5.1 s against a goal of 4, in one run with other work beside it. Its hand-offs took one block.

## Costs of 0.5.0 against 0.4.0

`3d36b4f` and `3c122275` ran alternately on an idle machine of 32 cores, with seed 5, 200 hubs, 10,000 traders and 80,000 contracts. The phases were 20 s of 20,000 skewed updates a second, 20 s of as many even ones,
10 s of 7,000, 5 s of 500, 10 s of 3,000 opens a second through hub 1, 6 s of 100,000 updates, and twice 10 s of 20,000. Bytes are the sectors in `/proc/diskstats` between a phase's first and last line.

| in the order run | 0.4.0 | 0.5.0 |
|---|---|---|
| 20,000 even: µs each | 443, 387, 401 | 458, 440, 461 |
| p99, ms | 37, 18, 19 | 28, 26, 26 |
| KB each | 7.7, 8.0, 8.0 | 5.3, 5.4, 5.3 |
| KB each in the last phase | 12.1, 12.0, 11.8 | 5.9, 6.0, 6.1 |
| 7,000: cores | 5.4, 5.0, 4.9 | 5.5, 5.3, 5.4 |
| 500: p50, ms | 5.6, 5.3, 5.4 | 5.9, 5.7, 5.8 |
| Opens: ms each | 5.3, 5.3, 5.5 | 6.0, 5.9, 6.1 |
| KB each | 76, 81, 80 | 66, 75, 66 |
| p99 in the 10 s after the overload, s | 3.4, 0.8, 1.2 | 2.2, 1.3, 2.5 |
| p99 in the 10 s after those, ms | 25, 21, 22 | 24, 21, 25 |

## An exit followed to its end

`exit-to-the-end.toml` ran at `4fd10e14` on one machine of eight cores, with its updates cut to 5,000 a second. The hub had 390,000 contracts, nobody gave the word, and its neighbours bore its silence for 20 s.

They were repaid 112 s after its death, and the last pot was judged at 913 s. Until then $2.0 million of bonds were locked. The ledger took 30 MB to fund the pots and 480 MB in all.
Everyone then cashed out, over 85,461 closed channels, and the audit was clean to the cent.

**Updates starved meanwhile**: 120,333 of 324,905 took over 30 s. The traders had four threads between them, and a hub's removals [queue with their updates](exit-work-at-the-ends.md).
The run was before the fix that gives [the backlog its third](commit-pace.md), and was not repeated on 32 cores.

## The short exit of 0.5.0

`short-exit.toml` ran alternately on `3d36b4f` and `3c122275`. There was time for only two whole pairs, and their audits were clean.

| in the order run | 0.4.0 | 0.5.0 |
|---|---|---|
| Repaid, s | 54.1, 47.0 | 18.0, 25.6 |
| The last hand-off was funded, s | 52.3, 45.2 | 11.9, 13.1 |
| Updates' p99 in the 60 s from the death, s | 6.5, 0.8 | 0.9, 6.7 |
| Disk writes in that time, GB | 43, 42 | 16, 19 |

Both are slower than the median of 15.0 s [soon after the engine](#the-peak-soon-after-the-engine), as is the peak's 17.9 against 15.5. The time is lost after the funding.
We did not time the two builds alternately, so it may be the host. The suspects are [more frequent commits](commit-pace.md) and the [second read for a contract's terms](update-costs.md#saving-what-changed).

## The scenarios before 0.7.0

Fifteen scenarios ran on one machine, and **the safety lines held in all**. Only `failover` had the machine to itself, so a missed line for speed may be the
machine's doing. The product's code was last changed in `22c5cc50`.

| scenario | code | lines held | missed |
|---|---|---|---|
| age, naps, storm | final | all | |
| month-end-in-pots | final | all | |
| failover | final | 14 of 16 | The switchover, and the updates' p99 |
| mass-exit, pile-up | final | 12 of 13 | The updates' p99 |
| torn-exit | final | 12 of 13 | The last torn lease took 85.9 s against 70. |
| life, weekend | `3c767899` | all | |
| far-apart | `3c767899` | 11 of 13 | An update took 835 ms against 680, and an open 3.6 s against 3.3. |
| site-loss | `3c767899` | 12 of 14 | The slowest updates took 8.5 and 5.2 s against 2. |
| cold-start | `5fc99365` | 10 of 15 | Every p99, and a restart of 5.3 s against 5 |
| torn-installs | `5fc99365` | 12 of 13 | It made 249 opens a second of 3,000. |
| peak | `5fc99365` | 10 of 22 | [Every line for speed and size](speed-of-0.7.0.md#the-full-market) |

- `naps` holds only under [the audit's new rule](bugs/unshown-versions.md) for versions that never left their end.
- `torn-exit` [had taken 69.1 s](bugs/torn-on-credit.md). This time the ledger took 16 s to admit all 1,806 claims, and each begins a window of 60. That may be the
  cause, but we did not trace it.
- The rows from `life` to `torn-installs` shared eight busy cores. Under that starvation an earlier run of `weekend` closed 3 channels and handed off 976 leases, and one
  of `naps` closed 11 channels. Their ledgers run fast, so a starved hub looks like one that has been silent for hours. No money was lost.
