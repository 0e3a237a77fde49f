# The figures of release 0.5.0

These stood in the manual until 0.7.0. "This release" below is 0.5.0, and the machines and method are as in [the later figures](figures-of-0.8.0.md).

## The full market

```sh
./keelrow drill scenarios/peak.toml --report report.json
```

The market has 200 hubs, 30,000 traders and 1.5 million contracts. The table is one run, in which no request failed.

| | goal | measured |
|---|---|---|
| **The busiest hub, with 391,514 contracts, dies at peak: neighbours repaid** | 18 s | **17.9 s: met** |
| The same from its death, a second before the word is given | | 18.9 s |
| Its hand-offs | 6 blocks | 25 MB, in 6 blocks |
| Bonds locked until the pots are judged | | $2.0 million |
| CPU and disk writes for each lease until repaid, beyond those of the updates | 0.5 ms; 15 KB | 0.70 ms; 24 KB: missed |
| Updates' p99 until the hubs are repaid, over that before | 1.5 times | 1.3 s, or 54 times: missed |
| Updates in the 200 s from the hub's death, p99 | 50 ms | 477 ms: missed |
| 20,000 updates a second, skewed, p99 | 25 ms | 17 ms: met |
| The same, even | 25 ms | 22 ms: met |
| Cores for those | 6 | 11.3: missed |
| 100,000 updates a second, p99 | 50 ms | 5.5 s: missed |
| 20,000 a second with a keeper dying, behind the last row's backlog, p99 | 25 ms | 4.4 s: missed |
| 3,000 opens a second through one hub, beside 20,000 updates, p99 | 150 ms | 269 ms: missed |
| Opening the book | 150 s | 220 s: missed |
| Marking every contract at a fixing | 15 s | 25 s: missed |
| Memory at peak | 24 GB | 23.7 GB: met |
| Disk | 30 GB | 31.0 GB: missed |
| The busiest hub serving again after a restart | 15 s | 7.8 s: met |

`short-exit.toml` has the same exit in a book of 420,000 contracts. Run alternately, twice each, **this release took 18.0 and 25.6 s**, and 0.4.0 took 54.1 and 47.0 s. So the goal is not met in every run.

That exit's hand-offs need five blocks at least, which take 8 to 10 s. The rest is the nodes' work. It takes every core of the machine, which is why other updates wait.

## Other failures

Each row is one run of the file of that name in [`scenarios`](../scenarios).

| scenario | result | updates, at 20,000 a second |
|---|---|---|
| `batched-exit` | 12,000 contracts are repaid in 2.8 s, against a goal of 4. | p99 90 ms |
| `mass-exit` | The same at one contract a transaction takes 86 s. All 456 stale claims are answered within a block. | p99 24 ms |
| `pile-up` | All 40,000 leases that share a deadline are handed off in time. | p99 27 ms |
| `torn-installs` | A hub is killed and then loses its disk, at 3,000 opens a second. Of 10,470 torn opens, none is stuck. | |
| `exit-under-attack` | A hub with 390,000 contracts parks deposits, dies among renewals and challenges pots. The ledger's leader, a keeper and a second hub die too. The last hand-off is funded after 97 s, and **the surviving hubs are all repaid only after 229 s**. | p99 1.5 s |

No update failed in these. A hub's money in an open that the death tore takes a dispute window to come back, or two before edition 3.

## Against release 0.4.0 and a peer

The market here has 200 hubs, 10,000 traders and 80,000 contracts, and [the journal](full-size-runs.md#costs-of-050-against-040) has its phases. The two releases ran it alternately, three times each, on an otherwise idle machine.
Each cell is the median, with the worst run in brackets. Disk bytes are from the device's counters.

| | 0.4.0 | 0.5.0 | goal |
|---|---|---|---|
| **20,000 even updates a second:** p50, ms | 10.9 (13.9) | 14.5 (15.5) | |
| p99, ms | 19 (37) | 26 (28) | 25: missed |
| CPU for each, µs | 401 (443) | 458 (461) | 0.6 of 0.4.0: missed |
| Disk for each, KB | 8.0 (8.0) | 5.3 (5.4) | a third of 0.4.0: missed |
| Cores at 7,000 a second, over those at 20,000 | 0.62 | 0.58 | under 0.5: missed |
| **3,000 opens a second through one hub:** p99, ms | 110 (245) | 159 (178) | 150: missed |
| CPU for each, ms | 5.3 (5.5) | 6.0 (6.1) | half of 0.4.0: missed |
| Disk for each, KB | 80 (81) | 66 (75) | a third of 0.4.0: missed |
| **100,000 updates a second offered for 6 s:** confirmed a second | 84,700 (64,200) | 76,700 (73,000) | |
| Opening the book, s | 20.6 (24.5) | 18.7 (20.8) | |
| Memory, GB | 14.7 (15.0) | 15.2 (15.3) | |

So 0.5.0, which seals its records, writes less than 0.4.0 and **uses about 14% more CPU**. An update's signatures alone take 85 µs, and [the journal](update-costs.md) shows where the rest goes.

### The Lightning Development Kit

After each of those six runs, LDK 0.0.106 ran on one core of the same machine, through its Java bindings on Java 17:
6 s to warm up, then 4 s of co-signed fee updates. Its harness is not part of this repository.

It made 391 to 431 updates for each second of CPU, with a median latency of 3 ms. Keelrow made 2,180, which is **5.3 times as many, against a goal of 10**. The two do not do the same work:

| | Keelrow | LDK |
|---|---|---|
| An update | A contract's mark, signed by both ends | A channel's new fee, with both commitments signed and the old ones revoked |
| Parties | Separate processes, over TLS on loopback | Both on one thread, over Noise in memory |
| Durability | Three saves, each sent to three keepers and synced at two or more | Monitor updates synced to a local file |
| Batching | Many contracts share a frame and a sync, but no signature | None |
| Also counted | The client API, the ledger's replicas, idle hubs | No API and no chain monitor |

## The full market on 1,000

[`whole-market.toml`](../scenarios/whole-market.toml) ran once on release 0.5.0, with a process for each hub. Of the machines, 971 had one core and 4 GiB. The three replicas and the two busiest hubs had eight cores,
the next four hubs four, and the next fourteen two. Six more machines ran the drivers.

**The run's report was lost, so it has no audit, no time for the exit, and no figures for how busy the machines were.** The table has only what the leading driver printed about its own fifth of the updates.

| | seen |
|---|---|
| Opening 1.5 million contracts | 295 s |
| 20,000 skewed updates a second, while 50 machines lose power: p50 / p99 | 27 ms / 14.5 s. At least 19 of 167,053 took over 30 s. |
| The same, while the busiest hub falls silent | 26 ms / 1.2 s, and none failed |
| The same, in its exit, while a third of its neighbours cheat | 27 ms / 0.6 s, and none failed |

[The journal](the-run-on-a-thousand.md) has the rest of what is known.

## Power loss on 12

On release 0.5.0, [the promise check](../docs/internals/promise-check.md) traded for 270 s on twelve machines of two cores, each with one process. Power was cut to eight single machines, to six pairs, and three times to all twelve.
Each cut drops what was not synced. All 21 promises held, and no process stopped by itself.
