# The figures of releases 0.7.0 and 0.8.0

These four pages stood in the manual until 0.9.0, when [one page](../docs/performance.md) for the present release took their place. Each says which build it
measured, and "this release" is a build of 0.9.0 from before its last changes.

## One machine

The journal has the figures of [0.5.0](figures-of-0.5.0.md), with an exit under attack and a comparison with a peer, and of [0.4.0](figures-of-0.4.0.md), with a month's end and a whole book's renewal.

The machines were virtual, with 32 AMD EPYC vCPUs, 125 GB, Linux and Temurin 25. Their hosts have other tenants, and **their speed varies by half or more within an hour**.

Every run has TLS on, every signature checked, and every confirmation synced at a quorum of keepers. All processes and the
load generator share one machine and one disk, with no network delay. Cores and memory count every replica, keeper and
node, but not the generator. Latency runs from when a request was due. Every audit was clean.

`lab/measure` runs a [drill](../docs/internals/drill.md) from the current checkout and prints a line for each phase. If you name a phase
after the file, it also prints that phase's CPU by thread. `lab/timeline` runs one too, and shows its exit block by block.

### An exit at peak

```sh
./keelrow train && lab/timeline scenarios/short-exit.toml
```

A hub with 390,000 of the market's 420,000 contracts dies under 20,000 updates a second. The two releases ran it alternately, three times each. Each cell
is the median, with the worst run in brackets. [The journal](cost-of-0.8.0.md) has each run and its build. No goal is met. In the worst run
of 0.8.0, the host's other tenants took about a fifth of the cores.

| | 0.7.0 | 0.8.0 | goal |
|---|---|---|---|
| **Neighbours repaid, s** | 15.4 (16.9) | **16.1 (35.2)** | 15 in the worst run |
| Other updates' p99 meanwhile, ms | 403 (901) | 371 (5,276) | 150 |
| Extra CPU for each lease, ms | 0.50 (0.54) | 0.55 (0.61) | 0.4 |
| Extra disk writes for each lease, KB | 14 (15) | 17 (20) | 10 |
| Even updates before the exit: p50, ms | 16 (17) | 16 (16) | 10 |
| Their p99, ms | 39 (68) | 40 (47) | 25 |
| Cores for them | 10.1 (10.3) | 10.8 (11.2) | 6 |
| Memory meanwhile, GB | 24.5 | 24.3 | |
| Opening the book, s | 112 (120) | 111 (180) | |
| Its disk, GB | 15.6 | 15.7 | |

### The full market

```sh
./keelrow drill scenarios/peak.toml --report report.json
```

The market has 200 hubs, 30,000 traders and 1.5 million contracts. The table is one run of 0.7.0, in which other work kept three of the cores busy. **It misses every goal but one.**

| | measured | goal |
|---|---|---|
| **The busiest hub dies at peak with 391,514 contracts: neighbours repaid** | **28.7 s** | 15 s |
| Its hand-offs | 19 MB, in 10 blocks | |
| Bonds locked until the pots are judged | $2.0 million | |
| Extra CPU for each lease | 0.43 ms | 0.4 ms |
| Extra disk writes for each lease | 9.4 KB | 10 KB |
| Updates' p99 until the neighbours are repaid | 1.9 s | 150 ms |
| 20,000 skewed updates a second: p50 / p99 | 24 / 81 ms | 10 / 25 ms |
| The same, spread evenly | 23 / 117 ms | 10 / 25 ms |
| Cores for those | 12.2 | 6 |
| 100,000 updates a second, p99 | 29 s | 50 ms |
| 3,000 opens a second through one hub, beside 20,000 updates, p99 | 8.3 s | 150 ms |
| Opening the book | 437 s | 150 s |
| Marking every contract at a fixing | 70% of them in 30 s | all in 15 s |
| Memory at peak | 29.4 GB | 24 GB |
| Disk | 43.2 GB | 36 GB |

The exit follows closely on the backlog of the 100,000 a second. That raises the base from which the two extra costs are counted, so they are probably too low.

### Past a node's capacity

```sh
./keelrow drill scenarios/overload.toml --report report.json
```

A CPU quota gives the busiest trader's node a fifth of a core, which does about 600 marks a second. Its work is a phase's `update.per_s` less its `untouched_update.per_s`. Each row is
one run, on a machine that other work shared. That of 0.8.0 had four times the contracts and other lengths of phase, and counted versions at the node.

| marks done a second, when offered | 300 | 600 | 1,200 | 3,000 | 300 again |
|---|---|---|---|---|---|
| 0.8.0 | 315 | 569 | 352, and later 5 | 20 | 79 to 97, with no recovery in two minutes |
| 0.9.0 | 307 | 482 | 527 | 568 | 307, after 5 s |

The row of 0.9.0 is of a build that refused sooner, at a queue of two seconds and not ten. The excess was refused, and no request was late. The p99 of those that were done was 3 to 4 s past capacity, and at most 61 ms between other nodes.

### Other failures

Each row is one run of 0.7.0 on the file of that name in [`scenarios`](../scenarios), under 20,000 updates a second and without `keelrow train`. The last two shared the
machine with other drills.

| scenario | result | updates' p99, against a goal of 50 ms |
|---|---|---|
| `failover` | The standby of a hub with 390,000 contracts serves 4.2 s after a kill, and 3.8 s after a freeze. No open through it fails, and the slowest takes 5.2 s. A planned switchover takes 3.5 s against a goal of 1, and its slowest open 0.4 s. | 86 ms |
| `mass-exit` | At one contract a transaction, 12,000 are repaid in 85 s. All 456 stale claims are answered within a block. | 90 ms |
| `pile-up` | All 40,000 leases that share a deadline are handed off in time. | 780 ms |

## Many machines

The machines were virtual, and their network went through tunnels that ran on their own cores, with a round trip of 2 to 3 ms.
[The drill's page](../docs/internals/drill.md#on-many-machines) says how to make such a run.

### The full market on 115

[`many-machines.toml`](../scenarios/many-machines.toml) ran once, on a build of this release. The three replicas, the nine busiest
nodes and hub 0's standby had four cores. The other 102 machines had one core and 4 GiB, and one more ran the driver. Keepers ran beside the hubs. Power was
really cut, and one machine could be twice as slow as another.

**The audit was clean,** over 8.6 million operations, and all 3,901 stale claims were answered within a block.

| | seen | goal |
|---|---|---|
| Opening the book | 1,038 s for 1,443,444 contracts | 650 s |
| Opens of the book that hubs on slow machines refused or let expire at every try | 56,556 | none |
| 20,000 skewed updates a second: p50 / p99 | 41 / 156 ms, and none failed | p99 of 100 ms |
| The same, spread evenly | 46 / 245 ms | |
| The busiest hub's machine is lost, and its standby serves | 4.7 s | 8 s |
| The slowest of 12,137 opens through it meanwhile | 18 s, and none failed | |
| Six machines lose power: their nodes serve; their two keepers count | 15 to 33 s; 18 and 39 s | 15 s for keepers |
| Of the 1.4 million updates around that cut, those with no outcome in 30 s; those refused | 26,536; 1,521 | none |
| 70 s later the busiest hub's neighbours leave it, with 369,271 leases: half are repaid; nine tenths are; all are | 9 s; 19 s; **70 s** | all in 20 s |
| Of the 1.4 million updates in that exit's first 70 s, those with no outcome in 30 s; those refused | 6,637; 4,215 | none |

The exit met traders' machines that had not recovered from the power cut. [The journal](a-hundred-machines-for-0.9.0.md) says where the time went.

### The full market on 1,000

[`whole-market.toml`](../scenarios/whole-market.toml) ran once, on a build shortly before release 0.7.0, with 990 nodes and 931 keepers. Of the machines, 951 had one core and 4 GiB. The three replicas and the two
busiest hubs had eight cores, eight more machines of hubs had four, and thirty had two. Six machines ran the drivers. Every fault was a real power cut.

**The audit was clean,** over 8.0 million operations, and all 2,537 stale claims were answered in their windows.

| | seen | goal |
|---|---|---|
| Opening 1.5 million contracts | 485 s | |
| 20,000 skewed updates a second: p50 / p99 | 33 / 551 ms | p99 of 100 ms |
| 40,000 leases share a deadline | All are handed off in time. | |
| The ledger's leader loses power | Blocks are at most 3.6 s apart, and no update fails. | |
| The second busiest hub loses power at 3,000 opens a second | None of 15,654 torn opens is stuck, and 6,520 are refunded. | |
| Fifty machines lose power: their nodes serve; their keepers count | 12 to 43 s; 32 to 91 s | |
| About 45 s later the busiest hub's neighbours leave it, with 381,885 leases, and a third of them cheat: half are repaid; 93% are; all are | 8 s; 16 s; **278 s** | all in 20 s |
| Updates that took over 30 s or found no node, of the 2.9 million from the burst of opens on | 217,682 | none |

That hub lost its power and its disk 10 s into the exit, and not 10 s before it as the file asks.

The two busiest traders had one core each, which was full at peak. The burst of opens put them minutes behind, and the last leases were repaid just as they caught up.
[The journal](the-run-on-a-thousand.md) has the evidence.

### Sizing

The full market barely fits on the 115 machines above, whose slowest were full at peak. It does not fit on 50. Earlier builds ran it on [100 and 300](three-hundred-machines.md), and at half its rate on [50](keeper-placement.md).
On 300 its p99 was 87 ms. Give more than one core to a hub that may get 1,000 opens a second. Do the same for a trader that takes part in 1,000 updates a second, since a node that is
behind with its updates is also late to take its money back in an exit.

## The ledger alone

### Blocks for an exit

| load | blocks |
|---|---|
| 400,000 fast hand-offs from 200 senders, 64 bytes each in the long form | 6 |
| The same as complete hand-offs, 423 bytes each | 40 |
| 40,000 at one item a transaction | 134 |
| 12,000 at one item a transaction, with 600 claims each answered in the next block | at most 47 |

These count blocks of the state machine alone, with everything queued and a stand-in for Ed25519. `MassExitTest` checks the last two rows. For the
first two, in a clone and with JDK 25:

    mvn -q -pl ledger-rules -am test-compile dependency:build-classpath -Dmdep.outputFile=target/cp
    java -Xmx3g -cp "ledger-rules/target/classes:ledger-rules/target/test-classes:$(cat ledger-rules/target/cp)" \
        org.keelrow.protocol.ledger.MassExit

### An old ledger

One replica took 10 million leases through a hand-off, a verdict and a payout, 400,000 at a time. It is one run on 3 cores of a shared AMD EPYC machine,
with no signatures checked and its files in the page cache.

| what | figure |
|---|---|
| Live heap afterwards, with 30,000 accounts. A new replica has 56 MB. | 167 MB |
| `data/finished` | 240 bytes a lease |
| The longest hold on blocks in the last exit, for a snapshot of the state; for the hub's | 26 ms; 23 ms |
| A restart in 1 GB, until it answers a look-up | 10.2 s |
| Sending a trader its 668 leases; sending the hub all of them | 0.3 s; 25 s |

    mvn -pl system -am verify -Dtest=LedgerAgeBench -Dcomplete=true -Dtest.flags='-Xmx8g -XX:+UseParallelGC -XX:+UseCompactObjectHeaders'

### The archive

Each is one run on 3 cores of a shared AMD EPYC machine, which also ran the three replicas during the exports.

| block | bytes in the archive | time on the thread that makes blocks |
|---|---|---|
| Empty, with three signatures | 354, which makes 5.6 GB a year | 4 µs |
| Full, and paying 3,000 accounts | 5.0 million | 17 ms |

An archive of 615 MB opens in 4 ms, and gives an account's 100,000 postings in 1.3 s from the page cache. Copies of the state add up to about a quarter.

| range | export | time to export | time to verify |
|---|---|---|---|
| 10,000 empty blocks | 3.6 MB | 0.3 s | 1.7 s |
| 100,000 fast hand-offs | 6.1 MB | 0.1 s | 3.8 s |
| 100,000 complete hand-offs, with 502,600 signatures | 41 MB | 0.6 s | 10.5 s |

    mvn -pl system -am verify -Dtest='ArchiveBench,LedgerBench#history' -Dleases=100000 -Dflags=-Xmx1g

## The API on a large book

**The figures on this page were measured on release 0.4.0 or earlier.**

The book was a hub with 400,000 leases and a desk with 52,000 live contracts and 10,000 failed ones, all made through the protocol. The whole network
(three replicas, four keepers, four nodes) and the client ran on one otherwise idle AMD EPYC virtual machine with 8 cores and 32 GB.
The API was on loopback, without TLS. Only [the console's figures](#the-console) are from other conditions.

The goal is any page or listing in under a second. Every page meets it, also from the command line, which added 0.2 to 0.3 s to start Java from a cache. It now has none, and starts more slowly.
Printing a [whole large book](#long-lists) with `--limit 0` does not.

### Calls

Milliseconds: the median, and the worst in brackets, of 21 calls or 5 commands, the first included. A list is read until it has
100 rows or ends. The command line finds a contract by its reference, which searches the book. The JSON marks give no [age](../docs/programs.md#commands).

| what | gRPC | JSON | command line |
|---|---|---|---|
| Open through one hub | 14 (30) | 14 (158) | 287 (306) |
| Mark | 6 (12) | 7 (14) | 336 (376) |
| Settle early | 12 (16) | 12 (17) | 331 (383) |
| Hub: capital | 2 (8) | 3 (25) | 208 (219) |
| Hub: calendar | 2 (15) | 5 (19) | 220 (250) |
| Hub: interest | 2 (119) | 2 (6) | 230 (234) |
| Hub: locked money | 4 (25) | 7 (19) | 321 (356) |
| Hub: leases | 5 (25) | 6 (27) | 327 (367) |
| Hub: leases of one neighbour | 5 (12) | 6 (8) | 338 (361) |
| Hub: leases, with a filter that matches none | 156 (365) | 157 (183) | 478 (498) |
| Desk: positions | 95 (140) | 95 (104) | 349 (372) |
| Desk: locked money | 3 (13) | 4 (9) | 311 (320) |
| Desk: contracts | 5 (12) | 9 (32) | 322 (339) |
| Desk: contracts that wait for approval (none) | 28 (58) | 32 (40) | 315 (338) |
| Desk: the whole statement | | | 262 (337) |
| Hub: the whole statement, 800,000 lines and 123 MB | | | 330 (459) |

By curl the hub's statement took 163, 163 and 144 ms. A statement that reads [segments](../docs/internals/architecture.md#history) has not been timed.

Positions, a statement and a filter that matches little read the whole book, so they grow with it. Reads do not run on the
parties' threads, but they share the cores. Below, one client searches all the hub's leases and another sums the desk's positions, both without a pause:

| 200 in a row, by gRPC | alone | while both books are read |
|---|---|---|
| Open | 14 (16) | 13 (38) |
| Mark | 3 (4) | 3 (22) |

### Long lists

Milliseconds from the command line, of 5 commands.

| command | rows | time |
|---|---|---|
| `blotter list --limit 0` | 10,000 | 340 (355) |
| `contract list --limit 10000` | 10,000 | 493 (566) |
| `lease list --limit 10000`, as the hub | 10,000 | 491 (541) |
| `contract list --limit 0` | 52,641 | 1,310 (1,379) |
| `lease list --limit 0`, as the hub | 400,401 | 4,822 (5,230) |

### The console

**These are from crowded cores**: the same book on eight cores that other work kept busy.
Milliseconds from a reload in Chromium until every panel is filled, over five reloads.

| party | Desk | Hub | Money | Ledger |
|---|---|---|---|---|
| The hub | | 124 to 287 | 152 to 208 | 193 to 673 |
| The desk | 403 to 480 | | 131 to 237 | |

### A blotter of 10,000 rows

Each is one `keelrow blotter import`, on a desk that had about 42,000 contracts. The buyer came 100 s after the seller, so each sale had sent a [notice](../docs/reference/files.md#matching).

| step | seconds |
|---|---|
| The seller enters it | 4.3 |
| The buyer enters it, until all have opened | 2.8 |

### Repeating it

It takes about 8 GB of disk. The blotter's trades were between `trader-0` and `trader-1`, and were imported before the calls were timed.

```sh
printf '127.0.0.1:%s 4 8\n' 13400 13420 13440 13460 > hosts.txt
./keelrow drill scenarios/large-book.toml --lay-out net --hosts hosts.txt --hub-share 0.25
sed -i 's/heapMb = .*/heapMb = 3000/' net/*/{hubs-0,traders-0,traders-1}/jvm.toml
for folder in net/*/; do ./keelrow run $folder & done
./keelrow drill scenarios/large-book.toml --attach net
java -cp 'cli/target/lib/*' cli/src/test/timing/Timings.java ./keelrow net/*13400 net/*13440
node node-api/src/test/browser/time.mjs "http://127.0.0.1:13445/console/#token=$(cat net/*/traders-0/operator.token)" trader-0 desk money
```

The last line needs what the [browser check](../docs/internals/architecture.md#the-console) does.
