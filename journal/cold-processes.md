# Processes that start cold

**Problem.** On a one-core machine a traders' node served again after 14 s and a hubs' node after 36 s, against a goal of 8. And in a drill the optimising
compiler (C2) used over half as much CPU as all of the work, at the start and again in an exit.

All figures are CPU seconds from `/proc`, on a host at a load average of 40 to 100 on 32 cores. The supervisor, which does the same work each time, took
1.1 to 1.5 s, so allow 15% either way. Most cells are one run. **Latencies on that host meant nothing**, and none is claimed.

## A restart on one core

A market of 200 hubs, 30,000 traders and 8,000 contracts was laid out over eleven loopback machines. One machine's `keelrow run` was killed and started again
under `taskset`. It had a keeper and a node with 42 hubs. The table has what was used until that node served.

| | supervisor | keeper | node | all |
|---|---|---|---|---|
| Before | 1.5 | 5.8 | 9.5 | 16.8 |
| The ahead-of-time cache | 1.4 | 5.4 | 7.4 | 14.2 |
| And the quick compiler (C1) at the usual priority, with only C2 held back | 1.3 | 4.2 | 6.0 | 11.5 |
| And the node before the keeper | 1.3 to 1.8 | 0 to 1.4 | 5.3 to 6.5 | 7.1 s by the clock |

Beside a busy loop, which takes half of the core, the last row took 14 and 15 s. **So 8 s holds only if the machine's own processes have the core.** A node with 5,000 traders,
eleven times its share in the full market, went from 13.0 to 8.5 s, of which about 2 s grow with its parties. Encrypted keys add 1 to 2.2 s, for PBKDF2 with and without C2, timed alone.
The book was small, so a keeper's log and a hub's records were too.

Before, the node's 9.5 s were: the compilers 2.6, the API server 1.4, the ledger's snapshot 1.0, TLS 0.6, the config 0.5, the signature library 0.5, the collector 0.4, loading its
parties 0.5, RocksDB's library 0.2 and the genesis 0.2. The core was never idle, so no timer or block was waited for.

**On real one-core machines the goal was missed.** After a loss of power a node with 300 parties served in 14 to 16 s with no load, and in 16 to 30 s under 400 updates a second.
Its keeper then started after at most 8 s, in the middle of the node's loading, and was ready after 26 to 34 s. It now waits until the node serves, for at most 15 s. That has not been timed there.

**The cache gained less than we expected.** It halves the main thread's work, but loading its 12,800 classes takes about 0.5 s, and its profiles set C2 going at once.

**Priorities.** Both compilers ran at niceness 5, by the JVM's one flag. On a full core that starved C1, and the snapshot's 90,000 statuses were read in the interpreter: that thread
took 1.1 s, against 0.5 to 0.7. With both at 0, C2 took the gain. `Child` now lowers C2's threads alone. We measured 5 and 10 and took 7, since a process that is short of cores
must still get compiled.

| not kept | result |
|---|---|
| C1 alone | 10.6 s for the 14.2, but a warm process would never get optimised code. |
| No profiles, later C2, both compilers at 0 | The same 11.5 s, but C2 then competes with requests. |
| No relocation and no checksum of the cache | About 0.15 s. Without the checksum a flipped bit could crash every start. |

What is left to take: the supervisor's picocli and Jackson (0.8 s), a JSON marshaller that Armeria builds and we never use (0.3), unpacking two native libraries at each start (0.4),
and the schema's docs (0.2).

## Who makes the cache

| option | why not, or why |
|---|---|
| The build | It takes 12 s, and training took 57 more on that host. The cache also fits only one JDK, so an archive cannot hold it. |
| A live process records its own | JDK 25 writes the record only at an orderly exit, and a real process may never have seen an exit. |
| A cache for each kind of process | A keeper would load fewer classes, but training needs nine cold JVMs and three assemblies. Argued, not built. |
| **One JVM runs a whole small network under a drill, on first use** | 160 s of CPU on many cores, and 214 s by the clock on one. The result can be copied. |

Traps that we met:

- The JVM compares the jars' order and times. So the class path is sorted, and the times are kept beside the cache and put back.
- It finds jars in a folder that has moved by their common prefix. The entry for `rules/`, which seldom exists, spoiled that. We first blamed symbolic links.
- The cache held machine code for adapters, and the JVM warned that it could not link one. That code is left out, which also keeps it from depending on the processor.
- For heaps up to 256 MB the old generation started empty, and the JVM then *refuses to start* with a cache. It now starts with 32 MB, and a process that stops in this way is next started without the cache.
- The first training had leases of 40 s. On one core it renewed them for ever, and had not ended after eight minutes.

`mvn verify -Dtrain=true` trains from the archive, starts a copy with new file times at another path, and then damages the cache.

## The compiler under load

Six cores, 3,500 updates a second, 14,000 contracts, and the exit of a hub with 12,000. All processes together:

| | C2, whole run | C2 in the 30 s from the exit | C1 | other threads |
|---|---|---|---|---|
| No cache | 157 | 40 | 27 | 264 |
| The cache | 143 | 26 | 20 | 249 |
| Less inlining, no cache | 71 | 18 | 26 | 270 |
| **Less inlining and the cache** | 66, 78 | 9, 10 | 24, 26 | 272, 300 |
| Half way to less inlining, and the cache | 101 | 17 | 27 | 300 |
| The bold row with no speculation (`PerMethodTrapLimit=0`) | 66 | 8 | 21 | 232 |

**Choice.** The inlining limits [that one core had](one-core.md#on-real-machines) now apply everywhere. The last column differs as much between equal runs as between rows, so the price for a
warm process is known only from that earlier trial: about 6%. Doing without speculation saved little of C2's time, and we could not measure what it costs a warm process.
No method of ours has over 2,000 bytes of code, so none is too large to compile.

A traders' node that was killed under that load served again after 6.7 s without the cache, and 3.8 s with it.

`cold-start.toml` did not pass on that host, before or after. In two runs with the cache its node served again in 3.0 and 3.7 s, against 10.3 before. But the network
fell behind 9,000 updates a second long before the restart, on about 3 cores and with C2 nearly idle. So that limit is not the compiler. The drill gives each traders' node one thread for this scenario, and that thread was 85% busy while a hubs' or keeper's whole process was under 20%.

With three threads for each traders' node and [the new pace of commits](commit-pace.md), it held all 15 lines, in one run on eight cores of that host at a load of about 60. The p99 of updates was
35 ms in the first 10 s and 61 ms in the next 20. The killed node served again in 2.0 s, and the p99 was 37 ms from 15 s on. Several threads also bring the parallel collector in place of G1,
which was a seventh of a one-thread node's samples. These changes were not timed apart. Without the cache, on a crowded host, the first two phases still missed, at 1,465 and 227 ms.
