# Buying latency with wake-ups

**Problem.** On 32 cores with nothing else running, 20,000 even updates a second had a p99 of 30 to 33 ms (goal 25)
and used 9.0 to 9.5 cores (goal 6). The median was 18 to 20 ms, for three saves whose `fdatasync` takes under 1 ms each.

**How we knew where.** `drill/measure` gives CPU by thread. The traders' listening threads, which check signatures,
used 3.3 cores, their shards 3.3 and the keepers 1.6. No thread was near full, so the time was spent waiting: for the
save that wakes a shard, for the node's commit pace, and for the keeper's.

**Options.** `scenarios/speed.toml` with 40,000 contracts, phases of 5 s, and 60,000 a second in the last. One run
each, in two sittings, on a virtual machine whose host had other tenants. The same build differs by about a core and
4 ms of p99 from run to run.

| | 20,000 a second: cores | p50, p99 ms | 3,000 opens a second: p50, p99 ms | 60,000 a second: p99 ms |
|---|---|---|---|---|
| *First sitting* | | | | |
| before | 10.3 | 23.3, 36.5 | 194, 434 | 151 |
| A: parties reuse their lists, and crossings take turns | 10.7 | 25.6, 38.7 | 178, 418 | 102 |
| B: A and huge pages | 9.4 | 21.6, 33.0 | 128, 238 | 90 |
| B, with generational Shenandoah for traders | 10.0 | 21.8, 34.4 | 125, 209 | 84 |
| B, with the parallel collector for traders | 9.4 | 22.0, 47.5 | 129, 223 | 70 |
| C: B, commits every 1 ms (was 2), syncs every 0.25 (was 1) | 10.0 | 18.8, 28.4 | 107, 210 | 74 |
| *Second sitting* | | | | |
| A | 9.6 | 22.3, 34.2 | 125, 256 | 73 |
| C | 9.5 | 19.9, 29.5 | 104, 180 | 67 |
| **D: C, naps of 1 ms (was 4), checks shared from 24 messages (was 64)** | 12.1 | 14.9, 22.4 | 91, 165 | 86 |
| D, with no wait for other shards, and the driver sending every 1 ms | 12.0 | 14.1, 21.8 | 93, 197 | 91 |
| D, with Shenandoah | 12.2 | 14.5, 22.6 | 162, 289 | 98 |
| D, with four threads a process (was six) | 10.9 | 14.7, 21.9 | 84, 237 | 58 |

**Choice.** D, without the huge pages. It costs 2.5 cores. No variant came near 6 cores, and this one meets the
latency, which a trader sees. A machine with one core keeps the long pace and nap. Four threads look cheaper, but
they also shrink the collector's pool, and we had no full-size run to show that this is safe in a mass exit.

**Gains that did not come.**

- *Huge pages* (`-XX:+UseTransparentHugePages`, `glibc.malloc.hugetlb=1`). The first sitting showed over a core saved.
  But its first two runs were the ones that waited most for the host, and A alone matched B in the second. ZGC's heap
  is shared memory, which this kernel does not give huge pages. They added 80 to 450 MB, so we left them out.
- *Reusing a party's lists* changed nothing that we could measure at 20,000 a second. We kept it, as it is no more code.
- *Other collectors.* Shenandoah matched ZGC. The parallel one saved 1.9 GB and cost 14 ms of p99.

**Wrong guess.** We budgeted 86 µs of signatures an update, from a loop on one core. At 60,000 updates a second the
threads that decode mail and check its two signatures used 8.9 cores, or 74 µs a message. At that price 100,000 a
second needs 15 cores for them alone, and the whole system about 36. An open checks 29 signatures, 20 of them because
each of five parties checks the four others' on the lease. Only fewer checks would close these gaps.

**Afterwards.** Three alternate runs of D against `baseline` gave an even p99 of 18.4 to 21.3 ms against 30.1 to 38.1.
The slowest open fell from over 7 s to about 1 s. We suspect that a busy hub won every crossing on its channel, which
[taking turns](one-sequencer.md) ended, but we did not time that change alone on this market.
