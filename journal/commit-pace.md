# The waits of an update, and what an overload costs

**Problem.** After [the engine](engine.md), 20,000 even updates a second had a median of 16 ms against release 0.4.0's 8, and a light load had over 20 against 9.
On eight cores, scenarios that 0.4.0 completed fell more than 30 s behind.

All figures are from a 32-core virtual machine that ran nothing else, with 20,000 contracts and no ahead-of-time cache. Settings were switched every 4 s in a warm run,
so a cell is one period. Equal settings differ by about 0.5 cores and 1 ms.

## Where the time went

Counters in each leg gave these means at 7,000 updates a second: a commit every 6.7 ms, 1.7 ms of turns before it, and 1.4 ms for the save, of which the sync was 0.5.
An update is saved three times, and waited half a gap before each. Then **its reply waited for a fourth commit**, since only a commit gave the shards a turn.
That adds up to about 23 ms, of which the disks had 1.5.

Each cell has cores, p50 and p99 in ms. A row with "and" builds on the one above.

| | 20,000 a second | 7,000 a second |
|---|---|---|
| Release 0.4.0, five runs | 7.6 to 9.1; 9.6 to 11.5; 18 to 23 | 4.7 to 5.4; 7.4 to 8.6; 12 to 16 |
| A commit for 48 records, or after 7 ms, three periods | 9.2 to 10.0; 17.1 to 17.5; 29 to 32 | 3.5 to 4.4; 23.6 to 26.0; 39 to 43 |
| And a turn as soon as a save is done | 9.5; 16.1; 29 | 4.5; 21.4; 33 |
| And keepers hardly rest | 9.1; 15.4; 26 | 4.4; 21.3; 33 |
| And a gap of at most 2 ms | 9.2; 15.4; 28 | 4.3; 10.0; 17 |
| And of 1 ms | 9.1; 12.8; 21 | 4.9; 8.3; 15 |
| A gap of one usual save, and a wait for turns of half a gap, not 2 ms; four periods | 10.0 to 10.6; 9.7 to 10.6; 17 to 23 | 5.4 to 5.9; 7.7 to 8.0; 13 to 14 |
| **A gap of one and a half saves** | 9.4; 10.3; 18 | 5.3; 8.0; 13 |

The last two rows also woke a thread for each arrival, and let the network thread take turns for a quarter of a millisecond. Both were then dropped, by the next table,
and the build that shipped was not timed in this run. These were each tried alone against the gap of one save:

| | 20,000 a second | 7,000 a second | kept |
|---|---|---|---|
| Input wakes no thread | 10.3; 10.9; 19 | 5.8; 8.4; 14 | Yes: it is within the noise, and less code. |
| The network thread takes no turns | 10.1; 10.0; 20 | 5.4; 7.7; 13 | Yes, where the crew has several threads. |
| A commit waits two gaps for turns | 9.6; 12.0; 21 | 5.6; 8.0; 14 | No. |
| It does not wait for them | 10.1; 10.2; 18 | 5.8; 8.6; 14 | No. |
| Every entry goes to all three keepers | 10.6; 10.1; 19 | 5.9; 7.7; 13 | No: it takes 10 to 20% more syncs. |
| A reply waits for the next commit again | 10.5; 9.9; 18 | 5.4; 7.8; 13 | No. It costs nothing at 1 ms, but 4 ms at 7. |
| Keepers rest as long as they worked | 9.9; 10.4; 18 | 5.4; 7.9; 13 | Only on one core. |

**Choice.** The bold row. The gap follows the median time of a save, so a machine that is short of time commits less often. A machine with one core keeps 7 ms and its keeper's rests,
which were [measured on such machines](one-core.md#on-real-machines). It no longer shortens the gap above 6,900 records a second.

**The price.** We hoped to find only idle waits, but the late reply was the only large one. A light load takes about a core more than with the long gap, and as much as in 0.4.0.
So 7,000 updates a second cost 0.56 of what 20,000 do, and the goal of under half is missed again. Syncs went from 2,300 to 4,100 a second at 20,000, and from 1,250 to 4,600 at 7,000.
Each writes a page again, which by count is about 0.4 and 1.9 KB more for an update. The device's counters were not read.

**What is left.** The traders' crews take about 5.6 cores against 4.3 to 4.8 in 0.4.0, at any pace. Sealing is a tenth of their samples. Less inlining, which [cost 6%](cold-processes.md#the-compiler-under-load) in an earlier trial, may be the rest.

## Overload on eight cores

Four drills ran side by side, each on eight cores, with 10,000 traders and skewed updates. The host was crowded. A burst offered 66,000 a second for 8 s, between loads of 10,000.
The build that lost the 30 s was not run, so the second row already has the new pace.

| | the burst's slowest update, s | updates a second in it | p99 at 27,000 a second, after 24 s of it |
|---|---|---|---|
| Release 0.4.0, twice | 15.1, 15.5 | 23,000 | 4.9, 6.0 s |
| This build, with two threads for each traders' node | 14.8 | 23,000 | 4.3 s |
| And a busy party keeps its place | 14.5 | 23,000 | 5.2 s |
| **Three threads** | 9.7 | 30,000 | 0.5 s |

The last row ran when the host was somewhat less crowded. Its p99 was 56 ms in the first 5 s after the backlog's end, against 70 before the burst.
The burst was 2.2 times that row's capacity and 2.9 times the others'. No row completed less in it than at 27,000, since marks that wait share a version.

So nothing collapses. But with two threads the scenarios' 20,000 a second is close to the capacity, while two cores idle. A build that needs a tenth more CPU then falls behind
for as long as the phase lasts. We take that for the cause, and the drill now gives the traders those cores. `mass-exit.toml` and `pile-up.toml` were not run again for this entry.

**Wrong guess.** The late updates were 9% of all, which is about the share of the two busiest contracts. And a busy party gets as few as 32 steps for each round of the queue, where 0.4.0 gave it 512.
So we let it [keep its place](alternatives/busy-keeps-place.patch). That changed nothing, perhaps because mail waits outside the queue, which stays short.

**A fault that it uncovered.** That patch failed the test of the backlog's third, for a reason that the shipped queue shared. The backlog's deadline could be at most 50 ms behind the clock, but it competes with the oldest input.
Once input waited longer than that, hand-offs and repayments got one run for each round. With a wait of 200 ms they had 200 runs of the 100,000 that were due. The bound now follows the oldest input, and `RunQueueTest` has the case.

## Not solved

With three threads on eight crowded cores, 7,000 single updates a second had a p99 of 218 ms during a fixing of 20,000 contracts, and 63 before it. No change to the bulk updates' credit was tried.
