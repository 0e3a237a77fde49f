# The cheapest collector also had the best latency

**Problem.** Traders ran ZGC, chosen for its pauses. At 100,000 updates a second it used 3.2 cores of 26, its heap
cannot have huge pages on a usual kernel, and it has no compressed pointers.

**Options.** First one run each on 80,000 contracts, on a busy machine: Shenandoah's generational mode took 11.4 cores at
20,000 even updates a second, and the parallel collector 10.9, against ZGC's 12.3 on 120,000. Then those two ran
`scenarios/quarter-peak.toml` alternately, three times each, alone on 32 virtual cores. The host had other tenants. Each cell
is the median, with the worst in brackets.

| traders' collector | parallel, 500 MB young | generational Shenandoah |
|---|---|---|
| 20,000 even updates a second: cores | 9.6 (10.6) | 11.8 (12.0) |
| p99, ms | 31 (33) | 45 (60) |
| 3,000 opens a second: p99, ms | 290 (1,219) | 630 (749) |
| 100,000 updates a second: p99, ms | 2,159 (4,428) | 3,584 (9,749) |
| Updates during an exit: p99, ms | 708 (821) | 684 (1,241) |
| Memory, GB | 17.9 (18.6) | 19.5 (20.4) |

**Choice.** Parallel, with huge pages, for traders and hubs. At 20,000 a second a trader's process pauses for 3 to 8 ms
every two seconds. Under overload or in an exit it pauses for 20 to 60 ms twice a second, which alone is the whole goal
for that phase. Replicas keep G1, since a long pause there starts an election.

The sizes were [chosen again for an exit](exit-without-pauses.md#the-collector), and so were G1's flags.

**Wrong guesses.**

- We had rejected the parallel collector for pauses of 24 to 42 ms, without trying a larger young generation.
- We thought that no pauses must mean a better p99. On a machine that is short of cores, the concurrent collectors'
  threads and barriers delay more requests than the pauses do.
- All three keepers get each block at once, so we gave them Shenandoah to keep their pauses from coinciding. It used 1.5
  cores between them, and p99 did not fall. They kept the serial collector, with a young generation of 64 MB, until [its full collections showed](bursts.md).
