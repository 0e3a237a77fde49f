# Many machines: what broke at each size

The figures are in [many-machines-runs.md](many-machines-runs.md). What came after them is [at the end](#after-010).

## The design

The drill lays a network out, `keelrow run` starts each share, and one driver attaches. Faults come
from outside, so the drill finds them by asking each node twice a second. Several drivers with a
merged report were planned and not built: one driver used 1.5 cores at 72,000 updates a second, so it
was never the limit. It gathers requests for 0.1 ms a node, and 2 ms at least, which adds up to 10 ms
to the latencies on 100 machines. That was a precaution, and was not compared.

## 12 machines

- **No node started.** The API asked Armeria for its "local" port in order to log it, and that call
  throws for any address but loopback or the wildcard. Every test had used loopback. Fixed.
- **A restart takes 19 to 42 s on a busy core**, where the restore itself takes 3 to 4 s. The rest is
  mostly before the API is up. With only the quick compiler, two restarts took 14 and 22 s. A class-data archive
  is the next thing to try. Not fixed.
- **Two builds in one network.** The first replacement machine got a later build, in which a message between
  keepers had changed with no new version number, as nothing had been released. The old keepers closed
  its connections 6,529 times in four minutes, each with a stack trace, and it never caught up. The node
  on that machine served and the audit was clean. The replacement was run again on one build, and passed.
  That warning is still not rate-limited.
- **A full disk also stops a restart**, because RocksDB's library is unpacked into the process's folder.
  It started by itself once there was space.
- **A power loss takes the end of `output.log`**, which is not synced. So the first run could not show
  which replica had led, and the leader's power loss was run again.

## 25 machines: the price of a commit

I expected signatures to be the limit. At 4,000 updates a second the thread that runs the parties had 5% of
a trader machine's core. The kernel had over 40%, with 23,000 context switches and 15 MB of disk
writes a second. A commit every 2 ms to three keepers costs about the same however little it holds.

p50 / p99 in ms, one run each on the same machines:

| updates a second | 2 ms commits, 1 ms syncs, G1 | 8 and 4 ms, serial, compiler at nice 5 | 8 and 4 ms, serial, quick compiler only |
|---|---|---|---|
| 1,000 | 21 / 73 | 38 / 89 | 42 / 163 |
| 2,000 | 33 / 129 | 44 / 124 | 51 / 318 |
| 4,000 | 64 / 257 | 49 / 146 | 78 / 416 |
| 6,000 | 83 / 308 | 58 / 182 | 104 / 624 |
| 9,000 | 106 / 498 | 85 / 343 | 186 / 1,100 |
| 24,000 | 793 / 3,707 | 323 / 2,552 | 880 / 4,235 |

The middle one is now the default on one core. It costs 17 ms at a light load. Its changes were not
measured apart. I had guessed that dropping the optimising compiler would shorten the tail, since it
took 9 to 26% of a core for minutes. It was worse at every step.

## 74 machines

Three times the load on three times the machines gave about the same median up to 6,000 a second, and a
far longer tail. A few machines were at 100% from the first step. Every trader machine has the same
share of traders, whatever its speed, and each holds one end of 3% of the updates: one slow machine
is enough to set the p99. Each node also talks to 63 others instead of 19, so fewer messages share a frame.

So the 80% target is missed, and the design was not changed. What I would try: place parties by a
machine's measured speed, and give a node one thread for its parties and its sockets on one core.

## 100 machines

- **The book did not all open.** It ran at up to 2,100 a second and then slowed; 362,844 opens missed
  their arm-by, and 108,117 contracts never opened. The likely cause, from reading the code and not
  confirmed: the drill's `Bulk` shrinks its window only when over half of the opens are late, and
  frees the place of a very late one. So one slow hub, on fewer than half of the paths, gets a queue
  without limit. A one-core hub was at 100% while hub 0's machine was half idle. A hub now
  [declines](safe-defaults.md) an open that it cannot finish in time; the run was not repeated. No money was lost.
- **Updates stalled during the exit.** p99 was 24 s, and 3,847 took over 30 s. The 356,243
  hand-offs fall on the same cores as the updates. Which machines stalled was not recorded. This run
  predates the node's queue for its backlog, and was not repeated.
- **Ratis warned 77 times of a missing MD5 file** on one replica, while snapshots of up to 333 MB were
  being written. The files were there afterwards. That replica had 16 GiB and used 4.5 GB; one with 4 GiB
  was not tried.
- **Rising rates had a much shorter tail on 100 machines than on 74**: p99 216 ms at 16,000 a second,
  against 2,724 ms at 18,000. The machines, the build and the warm-up all differed, so the cause is not known.

## Not run

250 and 1,000 machines, and the mass exit with cheating neighbours. The exit, the pile-up and the torn
installs ran at a quarter to a third of their target rates.

## After 0.1.0

No machines could be had: six requests for 13 or 26 were refused over 80 minutes. So nothing below has
run on real machines, and the misses above stand.

**The book.** `Bulk` now keeps a window for each node, and an open waits until every node on its path has
room. The slowest node sees all of its opens come late, so its window shrinks, however few paths cross it.
`BulkTest` has one slow hub on a tenth of the paths. The full book has not been opened on many machines since.

**Several drivers.** The leader opens the book, lends each assistant a part, and takes in its raw record.
I first meant each driver to do every kind of request. But the audit orders a contract's requests and notes the
height of each open, and a record that arrives late would then show false violations. With marks alone, on
contracts that no other driver touches, lateness does not matter. The price is a flatter skew: each driver has a
busiest contract of its own.

**operations.md**, followed as printed from the release archive, on loopback: plan, join with an own key, a keeper and a
replica replaced while running, an emptied disk, a node run twice and a new operator token. Three steps were wrong. Both
replacements need `--invitation`, a machine with several parties needs `--as`, and a fenced copy stays down until `run`
is restarted. Under heavy load `status` also showed a replica that had caught up as `starting` once; it allows an answer one second.

**The one-core tail** is in [one-core.md](one-core.md).
