# Many machines: what broke at each size

The first part is about the [runs before 0.1.0](many-machines-runs.md). The [second](#after-020) is about those in [the manual](figures-of-0.4.0.md#many-machines).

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

No machines could be had: six requests for 13 or 26 were refused over 80 minutes. So this work was tried on one machine only.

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

## After 0.2.0

### 12 machines

Nothing broke. A restart on a busy core still takes 19 to 43 s, and I again restarted machines faster than that. My first try at the
leader's power loss hit a follower, so it was done again when that replica was replaced.

### 100 machines

**Five of 58 traders' machines fell behind** at 20,000 even updates a second, and p99 was 7 s. Each also ran a keeper. Their parties got 13 to 21%
of the core; packets, syncs and the host took most of the rest. The 39 machines of hubs were 30% busy, since no update passes through a hub.
p50 / p99 in ms on a small book, in order, on the same machines:

| | p50 / p99 | a traders' machine is busy |
|---|---|---|
| A keeper on every machine, 58 for traders | 63 / 7,074 | 76% |
| Keepers only on the hubs' machines, 68 for traders, one connection for two nodes | 52 / 107 to 1,036 | 53% |
| And traders placed by their contracts, and the changes for [one core](one-core.md#on-real-machines) | 35 / 79, on the full book | 58% |

The busiest trader had doubled its machine's load, because traders were dealt round by number. I also weighed putting hubs and traders in every
process. By the measured cost of a commit and of a message that gave 68% busy against 55%, so it was not built.

**The price is paid by hubs.** Their machines now carry all keepers, and are the ones at 100% when the book opens or a hub exits. In the first exit,
six nodes briefly stopped serving. The one that I looked at had lost a keeper with hub 0's machine, and had another on the slowest machine of all.

**The book** opened whole, with no retry, but at the slowest machine's pace. At first that machine's lane stayed at 32 opens, since its replies
counted as late even with no queue. The limit now grows with the number of nodes. That raised the rate from about 950 to 1,200 a second, in runs that differed in more.

**The exit took 224.65 s and 224.66 s**, on different builds and with machines of different speed. So a count of blocks sets it, and not the machines. A third of the
neighbours cheated in these runs. [The likely cause](#the-exit-of-225-s) was found later.

**Torn installs** were not profiled. Before any fault, 16% of the opens failed at 1,000 a second and 39% at 3,000. [They were later](#opens-at-3000-a-second).

**Wrong guesses.** A two-second benchmark of each machine did not predict which would be slow a minute later, so placing by speed was dropped. Starting
a Python sampler on each machine raised p99 from about 100 ms to 200 and more, so the later runs only read `/proc/stat`.

### 250 machines

Every audit was clean, and the one-core replicas were about a quarter busy with 247 nodes and 69 keepers following. But at 320 updates a second for each machine, a
traders' machine was 62% busy on 25 machines, 67% on 100 and 78% on 250. It has 8, 35 and 89 other ends to talk to, so fewer messages share a frame and fewer
acknowledgements ride on one. That is my reading, and it was not isolated. The 80% target is missed, and 1,000 machines were not tried.

- **Fewer drivers did not help.** I guessed that four drivers' small messages made the difference, and ran two that gathered for 10 ms. Machines were as busy,
  p99 was 106 ms at the lowest step, and the drivers could not send 120,000 a second. The hosts had also slowed. That change was dropped.
- **Attaching took over two minutes**, though a node that I looked at served after 30 s. The drill asked the nodes one after another. It now asks all at once,
  which has run on 25 machines only.
- **A false regression.** A later build had a p50 of 33 ms on 25 machines, where the earlier had 28. The earlier, run again straight after, had 32.5.

## Opens at 3,000 a second

**The 39% is hub 0's share of the paths.** It came back when I put hub 0 on the slowest of 100 machines: 38.7% were unconfirmed, while the rest had a median of 220 ms.
On a usual machine hub 0 only just kept up. The first run's failure codes were not kept; here they were `LATE` and `EXPIRED`.

- On hub 0's core the parties had 23 to 31%, the compiler 1 to 8% and the host 20%. Most of the rest went on packets. Hub 3 used about 3 of its 8 cores, and traders' machines were under half busy.
- **Repeats fed the collapse.** Hub 0's heap held 209,000 messages, of which 129,000 were offers, for about 38,000 waiting opens. Every repeat's signatures
  were checked before the party could see that it was one. The book never showed this, because the drill keeps a window of its opens for each node.
- The drill gave hubs their machines by number, so hub 3 came fourth, and each busy hub had a keeper beside it.

Opens confirmed by the end of the last 30 s, of 89,801. One run each, in this order. The hosts drifted so much that only the last two rows, run back to back, are a fair pair.

| | hub 0 on a usual machine | on the slowest | which then caught up in |
|---|---|---|---|
| As it was | 81,097 | | |
| No keeper beside busy hubs, and a group kept open for up to 100 ms while work waits | 89,396 | 55,171 | over 100 s |
| No keeper beside them | 75,930 | 55,084 | 16,041 were left after 90 s |
| Both, and signatures left to the party, with no bound on what it is given | | 55,895 | about 35 s |
| No keeper, and signatures left to the party, with a bound | | 62,534 | 32 s, and none expired |
| No keeper, again | 52,997 | | |
| **No keeper, and signatures left to the party** | **85,860** | | |

**Choice.** The last. A party then also gets its mail in larger batches, and I did not measure the two effects apart. The placement's own gain is lost in the drift.
Updates had the same p99 at 20,000 a second, 61 ms against 63. At 40,000 it was 155 against 120, and while warming up 101 against 60, in one run each.

**Wrong guess.** I expected the long groups to save packets. Their first run was the best of all, but hub 0 sent no fewer packets, and on the slow machine they changed almost nothing. They were dropped.

**Not built.** A hub could decline offers as soon as its mail is a second old. But it must still refuse each one's channel proposal, and the first end asks four times,
so on paper that saves nothing at three times its capacity. A window at the sender would, and is a change to the protocol.

## The exit of 225 s

The guess was that the cheats' 2,145 claims wait at their lane's floor, and hold their leases back. They do wait, but hubs hold the most money, so theirs go early, and it is hubs that hand off.
These runs had the same cheats, and 380,000 contracts through the hub. The two 8-core machines differed: the second opened the book at 57% of the first's rate.

| | repaid after |
|---|---|
| One 8-core machine, today's build, 100 updates a second | 78 s |
| A slower one, a build from before merged and packed hand-offs | 155 s |
| 100 machines, today's build, 20,000 updates a second | 112 s |

In the second the hubs were short of CPU, and had handed off 282,000 leases in 50 blocks, at 47 a place. Then the traders' fallback fell due: two thirds of a window, and one more for the rush.
From that block the lane was full, at 16 to 29 leases a place and in the end 2, and the last 98,000 took 27 blocks. So slow hubs turn the tail into a count of places.

That probably explains the 225 s, but that run was not reproduced. Nor does it explain why two runs agreed to 0.01 s, since time 0 is not tied to a block.
Nothing was changed: on 100 machines the hubs now finish 40 blocks after the claims. Packing does not help a trader with few leases, so slower hubs would still meet this.

In that last run 2,996 of the book's opens expired, where the full book had had no retry. [The likely cause](slow-hubs.md#opens-that-expired-in-a-book) was found later.

## After 0.3.0

**The driver was part of the latency.** With one driver for 70 traders' nodes, a round trip to its machine took 11 ms at the median and 29 at p99, against 2.6 and 12 between others.
Its cores were a third idle, but its one tunnel carried every packet. More drivers would not have helped, since each talked to all the nodes. Now each has nodes of its own. With four, the median
update went from 53 to 36 ms on the same machines, in runs that also differed in the collector's flags. So a contract is marked from one end, and two ends' proposals no longer cross in these runs.

**What sets p99.** At 20,000 a second on 100 machines, p99 was about 90 ms:

- Over half of the updates slower than 60 ms began in the same 300 ms of every 2 s. I took that for the ledger's block. But a machine with nothing of ours running showed the same burst, in its
  tunnel. Without the worst 500 ms of every 2 s, p99 was 72 ms.
- Without the 7 slowest traders' machines of 70 it was 74 ms, and without the slower half 61.

So no placement would reach 50 ms here. The median is 33 to 36 ms, for three saves and four hops of which a bare round trip is 2.6 ms. A shorter beat lowers it, and not p99.

**Scaling.** On 250 machines, at 320 a second for each, the median traders' machine is now 61% busy, where it was 78%. The hosts differed, and traders had 192 machines and not 178. But it is no busier than on 25 and 100 machines.
What still falls is the rate under 100 ms, since among more machines the slowest are slower: at 200 a second for each, the busiest was at 67%, 79% and 93%.

**Relays were not built.** They would let mail share frames, for two more hops each way and a session inside each connection. But on 25 machines a node has only 8 peers, which is about
what relays would give it, and it does 400 a second for each machine at best. The goal needs 800.

**The goals are still missed.** Whole runs on the same 100 machines, of today's build, 0.3.0 and today's again, had a p99 of 65, 75 and 121 ms at 20,000 a second. The replicas, whose work hardly
differed, were 15, 17 and 22% busy. So only [settings switched within one run](one-core.md#fewer-packets) show the gains. The full market's p99 was 122 to 146 ms, against 76 to 133 on earlier hosts.
