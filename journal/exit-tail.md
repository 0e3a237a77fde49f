# What an update waits for during an exit

**Problem.** With the whole market on one machine, updates have a p99 of 170 to 250 ms while the busiest hub exits. The goal is 50.
[Spreading the bursts](bursts.md) had not met it, and we could not tell which change did what, because the host's speed drifts by more between two runs than any of them is worth.

**Method.** Switch one thing on and off every 2 or 4 s within a single exit, and compare the seconds. Each cell is the median over those seconds
of that second's p50 and p99, in ms. Each row is one run, with 400,000 or 500,000 contracts on the dead hub, and 20,000 updates a second.

| switched on | off | on |
|---|---|---|
| Keepers pause their merges | 174, 395 | 122, 308 |
| Keepers' and traders' background threads at niceness 15 | 36, 100 | 25, 90 |
| Short time slices for the threads that updates pass through | 59, 162 | 58, 160 |
| Hubs, replicas and those background threads in Linux's idle class | 59, 162 | 23, 73 |

A run that was to tell the hubs' share from the keepers' was spoilt, when the host took 4 to 9 cores away.

**What it shows.** Updates wait for a core. The machine averaged 24 of 32 busy, yet the traders' threads spent 5 s of each second ready and not running, against
7 s running. The exit itself takes about 13 cores: 3 to check merged signatures, 3 in the hubs, 2 for the watchtowers' reads, 3 for the keepers' files, and 2 to 5 for compilers at first.

**Choice.** None of them.

- Pausing merges ended in a stall of 5 s, and the watchtowers' reads had doubled in cost by then. We think that the files had piled up to the limit that stops writes.
- The idle class halves the tail and still misses the goal. It would starve hubs and replicas on a machine that is short of cores, and repayment comes before latency.
  It also says nothing about the product, whose hubs have machines of their own.

**Wrong guess.** We took the disk for the main cause, since syncs took 15 to 35 ms while it wrote 900 MB a second. Taking the merges off it gained a fifth.

**Not built.** A watchtower could skip the read of a record that its node saves after the dispute opens, which four of five do. A replica could check a
transaction's merged signatures in one sum. Each might save 1.5 cores.

**A possible loss since 0.3.0.** An exit of 200,000 contracts ran alternately on 0.3.0 and `b0b0f96`. The host was much busier in the last three of the six runs.

| in the order run | 0.3.0 | new | 0.3.0 | new | 0.3.0 | new |
|---|---|---|---|---|---|---|
| repaid, s | 27.1 | 30.5 | 28.6 | 33.7 | 33.9 | 32.3 |
| updates' p99, ms | 194 | 110 | 241 | 1,005 | 392 | 785 |
| waiting for the host, s | 73 | 57 | 72 | 371 | 197 | 278 |

The new build's one quiet run was 2 to 3 s slower. We suspect the [slow party's turn](slow-hubs.md), which makes more proposals cross, and have not timed it alone.
