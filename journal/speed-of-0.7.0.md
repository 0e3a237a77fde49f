# The speed work of 0.7.0, timed at full size

The pages on [the exit](exit-as-backlog.md) and [the party](party-costs.md) give each change's gain, mostly on a few shared cores. This page has the
runs on a whole machine. Each compares two commits, so it times groups of changes.

`drill/timeline scenarios/short-exit.toml` ran on each pair alternately, three times each, after `keelrow train`. The machine had 32 AMD EPYC vCPUs and
ran nothing else, but its host had other tenants, and each pair had a machine of its own. Cells have the runs in order. Every audit was clean.

## Shorter hand-offs, and the ledger's records off its heap

| | 9eae2f4a | 0d54e2db |
|---|---|---|
| **Neighbours repaid, s** | 34.9, 39.7, 27.1 | 25.9, 30.6, 26.2 |
| Updates' p99 meanwhile, ms | 16,515, 20,054, 3,801 | 3,588, 5,407, 2,769 |
| Extra CPU for a lease, ms | 1.17, 1.36, 1.02 | 1.00, 1.11, 0.98 |
| Extra disk for a lease, KB | 39, 37, 30 | 30, 30, 30 |
| Cores for 20,000 even updates a second | 11.5, 10.5, 11.3 | 11.2, 11.8, 11.2 |
| Their p99, ms | 82, 449, 32 | 39, 33, 30 |

The medians suggest a gain of a quarter, and I do not believe it. The first two runs of 9eae2f4a were already slow before the exit, which points to the
host. A full block funded 87,000 pots for 76,000, but the nodes were the limit, so the true gain is about a second.

## Repayments as a backlog, and then the ledger's intake and the party

882a29ea adds the exit's first six changes, and a node's cache of records on its heap. 0d7567f8 adds one proposer for each channel, cheaper intake and
applying at replicas, and cheaper flushes. It also has mandates, lone withdrawals, standbys and history in segments.

| | 882a29ea | 0d7567f8 |
|---|---|---|
| **Neighbours repaid, s** | 18.7, 20.1, 17.3 | 16.9, 13.9, 16.5 |
| The last pot funded, s | 12.3, 11.3, 10.2 | 11.3, 10.5, 11.1 |
| Updates' p99 meanwhile, ms | 1,180, 1,163, 1,303 | 791, 520, 774 |
| Extra CPU for a lease, ms | 0.64, 0.68, 0.63 | 0.56, 0.50, 0.56 |
| Extra disk for a lease, KB | 17, 18, 18 | 15, 17, 16 |
| Cores for 20,000 even updates a second | 10.6, 11.3, 11.0 | 10.2, 9.7, 10.8 |
| Their p50; p99, ms | 13, 14, 13; 48, 35, 30 | 16, 11, 14; 58, 22, 29 |
| Opening 420,000 contracts, s | 108, 105, 95 | 109, 92, 97 |

## Against 0.6.0

03555973 adds repaying every second block while hand-offs queue, a backlog that yields to a congested log, input that starts at once, and the shorter open.

| | 9345131b (0.6.0) | 03555973 |
|---|---|---|
| **Neighbours repaid, s** | 22.4, 18.4, 22.8 | **13.4, 17.5, 15.1** |
| The run's wait for the host's processors, s | 14, 2, 4 | 12, 111, 52 |
| Updates' p99 meanwhile, ms | 1,950, 2,146, 1,942 | 680, 848, 807 |
| Extra CPU for a lease, ms | 0.94, 0.82, 0.95 | 0.49, 0.58, 0.55 |
| Extra disk for a lease, KB | 23, 21, 24 | 15, 16, 16 |
| Cores for 20,000 even updates a second | 9.0, 8.7, 9.3 | 9.7, 10.1, 9.6 |
| Their p50; p99, ms | 20, 19, 22; 53, 36, 45 | 15, 17, 16; 30, 34, 29 |
| Opening 420,000 contracts, s; GB | 94, 86, 92; 11.1 | 92, 97, 87; 15.1 |

The exit is a third shorter, and an update still costs more than on 0.6.0. Those last changes gained nothing that shows against 0d7567f8, which ran on
another machine. An update's p50 is about 2 ms worse than there, so they should be timed alone. In the median run the parties' own threads took 182 s of
processor time, the nodes' collectors and compilers 45, and keepers' three busiest kinds of thread 34.

## The release against 0.6.0

a353aa08 adds [packed hand-offs, a fuller first block and more room in the nodes' heaps](exit-without-pauses.md), and the rest of this release's features.

| | 9345131b (0.6.0) | a353aa08 |
|---|---|---|
| **Neighbours repaid, s** | 23.8, 27.4, 20.2 | **17.2, 12.7, 11.8** |
| The run's wait for the host's processors, s | 102, 90, 18 | 54, 9, 23 |
| The last pot funded, s | 16.8, 13.0, 12.8 | 10.4, 9.3, 9.5 |
| Updates' p99 meanwhile, ms | 4,047, 4,489, 1,778 | 430, 319, 287 |
| Extra CPU for a lease, ms | 0.97, 1.08, 0.86 | 0.53, 0.49, 0.45 |
| Extra disk for a lease, KB | 21, 24, 22 | 14, 14, 13 |
| Cores for 20,000 even updates a second | 9.5, 9.7, 9.3 | 10.7, 9.7, 9.1 |
| Their p50; p99, ms | 23, 25, 23; 45, 51, 43 | 17, 14, 15; 54, 39, 35 |
| Memory, GB | 18.8 | 24.4 |
| Opening 420,000 contracts, s; GB | 103, 106, 94; 11.1 | 94, 91, 92; 15.6 |

**The worst run still misses 15 s.** Its plain updates already cost a sixth more than the best run's, and its first pots came only after 3.1 s. The exit is bound by CPU,
so it then ran for 6.8 s after its last pot, against 2.3 and 3.4. The host was busier for 0.6.0, and only the third pair is fair. There the exit is two fifths shorter.

### Once more, before the release

fce4d59b adds only fixes. **Nothing in it was meant to shorten the exit**, so its better worst run is the host's doing, or chance. Five of the six runs of these two builds were under 15 s.

| | 9345131b (0.6.0) | fce4d59b |
|---|---|---|
| **Neighbours repaid, s** | 22.3, 20.3, 23.5 | **13.5, 12.6, 11.8** |
| The run's wait for the host's processors, s | 50, 7, 33 | 46, 26, 14 |
| The last pot funded, s | 13.7, 13.1, 23.2 | 9.9, 9.3, 9.7 |
| Updates' p99 meanwhile, ms | 1,999, 1,876, 1,688 | 319, 391, 272 |
| Extra CPU for a lease, ms | 0.96, 0.88, 0.96 | 0.48, 0.46, 0.44 |
| Extra disk for a lease, KB | 22, 21, 23 | 13, 13, 12 |
| Cores for 20,000 even updates a second | 9.4, 9.0, 9.1 | 10.0, 9.9, 9.1 |
| Their p50; p99, ms | 22, 20, 21; 48, 40, 41 | 15, 15, 15; 45, 35, 36 |
| Opening 420,000 contracts, s | 102, 92, 97 | 100, 93, 96 |

## The full market

`peak.toml` first ran on 5fc99365, when the work on speed was over. [Its figures](figures-of-0.8.0.md#the-full-market) are far worse than those above, and than
[0.5.0's](figures-of-0.5.0.md): the exit took 28.7 s, of which 18.9 went before the last pot. Builds kept three cores busy, and the host took 3 to 5%. The exit also began
when updates still had a p99 of 5.6 s from the overload before it. 0.6.0 was not run beside it, so I cannot say how much is the code. **All of our timing used a book of
420,000, and that was a mistake**: whatever grows with the book was never profiled.

## Wrong guesses

- I took a high priority to be as good as an idle machine, and got exits of 46 and 27 s from code that takes about 27 and 16. With the kernel's automatic
  groups, niceness ranks threads only within one terminal's group. Those runs were good for profiles, and for nothing else.
- In the second of them, every node of the drill stopped for a full collection of 0.6 to 0.9 s during the exit. Each had about 0.7 GB live in a heap of 1.3 to
  1.5 GB. That alone would break the goal for other updates. [More room](exit-without-pauses.md#the-collector) has since made it rarer.
