# What the nodes do for each lease of a dead hub

**Problem.** With the busiest hub dead, all processes spent 2.2 ms of CPU for each lease until its neighbours were repaid. The goal is 0.5.
The [bare hand-offs](bare-hand-offs.md) had shown that a smaller hand-off alone leaves the nodes as the limit.

## Counts

`ExitWorkTest` kills the middle one of three hubs, and counts the work of the four live parties for eight blocks. These are for 1,000 leases between two traders, for each lease.

| | before | now, with the old hand-off | now, with the fast one | least possible |
|---|---|---|---|---|
| Records read by parties | 16.5 | 6.0 | 6.0 | 4 |
| Leases written | 9 | 4 | 4 | 4, or none (see below) |
| Bytes written, before sealing and copying | 6,126 | 3,209 | 3,200 | about 700 |
| of which leases, events, channels | 5,273, 474, 379 | 2,356, 473, 379 | 2,303, 517, 379 | |
| Bytes to the ledger | 232 | 232 | 52 | 52 |
| Channel versions | 0.034 | 0.034 | 0.034 | 0.002 |

Each version is two messages, two signatures, two checks and five writes of the channel. A node also read each lease again to seal its write, and with the old
hand-off once more to see whether it must answer.

## Roofline

A path in the market has three hubs on average, so a lease has four live parties and two live hops. These are rough, from the profiles below and from [sealing's costs](sealed-records.md#cost):

| step | how many for each lease | µs each | µs |
|---|---|---|---|
| Read and decode a lease | 6 | 10 | 60 |
| Encode and seal it, and store it at the node and three keepers | 4.3 | 45 | 190 |
| A channel version, with its signatures, writes and messages | about 0.5 | 450 | 225 |
| Queue it and put it in a block, at three replicas | 3 | 15 | 45 |
| in all | | | 520 |

The count of versions is an estimate, and the largest term. A lease has 1.3 live hops to traders, so the market has 500,000 such removals on 66,000 channels, in six blocks. Only hubs' channels with each other
have thousands to a version. The figure of 0.15 ms leaves out both the leases' writes and these small versions. To the sum come the compilers, which took 70 to 100 s
in each of our exits, about 0.2 ms a lease at full size, and the updates that go on meanwhile.

## What each change gained

| change | gain by itself |
|---|---|
| A status that nothing can overturn is saved with the proxy's removal (`Repayments`) | 4 of the 9 writes, and half of the records of events |
| A closing channel holds one height for all its hand-offs (`HandOffsUnderWay`) | The sender's write, which the first hand-offs had to wait for |
| The lease stays in memory until its removal, and gets no visit three blocks later | 10.5 of the 16.5 reads. This and the two rows above were built together, and the writes are told apart by reasoning. |
| A block's statuses are taken in by channel | With 400 leases of 40 traders, 50 versions for 155 and 244 writes of channels for 667 |
| The node keeps the leases that it has just read or written | The second read of each write. Sealing's look-ups and resealing went from 14% of the hubs' threads to 9%. |
| Interest in `long` where it fits | 4% of the hubs' threads before; the results are the same |
| A keeper's log file is first written a page at a time | See below |
| Parties are dealt to shards by their channels' money too (`Placement`) | The busiest shard has 21% less in a model of 66 hubs on 5 shards. It was not timed. |
| A version's changes are no longer searched for each lease that it removes | Not measured. It was up to 1,024 comparisons twice a lease. |

The snapshot after a restart repeats every status, so one that is not saved is not lost. Two things needed care. The hand-off's event must be in the batch that writes the lease, or a restart would note it twice.
And a status is put off only when rule 4 already lets the party repay, since a pot that can still go back might be gone from the snapshot, with the duty to sign nothing more.
After three blocks with no removal the lease is written as it is.

The price is that `lease show` and the events can lag the ledger by those three blocks, and that a lease of a closing channel with over 16 shows as leaving only once it is handed off.

## Disk

The keepers were charged with 50 to 80 KB a lease, against about 12 KB of records. Linux caches a file in the pieces in which it was first written, and counts a whole piece for each
sync. A loop of 4 KB appends and syncs on ext4 was charged 68 KB a sync with pieces of 64 KB, 20 with 16, and 8 with one page, for the same CPU. Filling a new file of 16 MB takes 22 ms and not 9.
This is `write_bytes` in `/proc`. We could not see what reached the shared disk, and the gain there may be smaller or none.

## Real processes

One run each of `busiest-hub.toml` cut to 100,000 leases, 8,000 traders and 500 updates a second, with clean audits. At that size each of the three processes of hubs has one thread.
Other work kept the load at 60 to 180 on 32 cores, and in the last run the hubs' threads waited for a core a third of the time. **So the times cannot be compared, and the CPU is too high.**

| | last hand-off in a block, s | repaid, s | CPU in the first 38 s | of which parties' threads, compilers |
|---|---|---|---|---|
| Before, old hand-off | 56.7 | 58.4 | 359 s, and not done | 90, 107 |
| The party's changes alone, old hand-off | 22.9 | 30.2 | 455 s | 114, 114 |
| With the fast hand-off, and the store's and keeper's changes | 13.0 | 36.6 | 248 s | 84, 82 |
| The same again, a few commits later | 8.1 | 25.6 | 249 s | 78, 81 |

The last run used 2.3 ms a lease until the hubs were repaid, or 1.8 beyond its rate before the exit, and 0.8 of that was compilers. The keepers and nodes were charged with 53 KB a lease.
In its hubs' threads, signatures of channel versions were 29%, sealing 22%, reading leases 18%, and encoding and totals 8%. **The goals of 0.5 ms and 15 KB were not met in these runs.** The compilers' share
should fall to a quarter at full size, which we did not run here.

## Not built

| idea | why not |
|---|---|
| Write no lease: keep its end in a small record of its own, or in the channel's | The status must be saved somewhere too. It would save about 20 µs of each write, and every read of a lease, in every open and query, would need two records. |
| Keep all of a hub's leases in memory | 3.4 GB for the market's hubs, which are at their limit, to save about 60 µs a lease. |
| Hold back a trader's removals for a few blocks, to halve the versions | It delays repayment, and leaves most of the work for the last block. |
| Send hand-offs sorted by trader | A big hub would have to read all its leases before it sent the first, and only one end of each would gain. |
| Spread a block's statuses over less than 1.5 s | It adds that once, after the last block. It is also what keeps the cores free for updates. |
| More shards than threads | It would balance them better, but multiplies each shard's limits on mail and commands, and makes batches smaller. |
| Trim the making of a block | It took 7.5 µs a hand-off at each replica, and queueing 7. That is half a second for a full block, but under a tenth of the CPU. |

**Wrong guesses.** We thought that both ends of a hop proposed the same removals. Only the right one does, unless three blocks pass. We also blamed the wait of up to two blocks for a full
transaction, but a hub's hand-offs leave 4,096 at a time, and the rest when it has read its last lease or taken in that block's statuses.
Our first test of the channel's height passed with the rule taken out, twice: the lease was still in memory, with a height of its own.

## At full size

390,000 leases on the dead hub, 420,000 contracts, 20,000 updates a second, on 32 cores with nothing else running. Three alternating runs of each, all with clean audits.
The hub died 45 s after the last open, which was our mistake: the leases of the last 15 s were younger than a window and went in the complete form.

| | repaid, s | blocks with hand-offs | CPU a lease, ms (beyond the updates') | disk a lease, KB | updates' p99 in the exit, s |
|---|---|---|---|---|---|
| Fast hand-offs alone (`96b3548`) | 72.9, 77.4, 73.8 | 31, 36, 35 | 3.8 to 4.2 (1.8 to 2.0) | 143 to 147 | 11.5, 6.3, 1.8 |
| With the party's changes (`debda5c`) | 63.3, 45.1, 50.9 | 25, 20, 24 | 2.7 to 3.4 (1.5 to 1.8) | 96 to 110 | 1.1, 4.3, 12.5 |

One run of `busiest-hub.toml`, where 389,026 went fast, took 51.4 s with a test suite beside it. Its hand-offs were 26 MB, which is six blocks, and yet they took 25.
So the young leases were not the cause. **The ledger is no longer the limit: hubs send too slowly.** Their threads had about 3 cores between them on a machine that was 25 of 32 busy.

**Updates' tail in the exit is much worse than in 0.4.0**, where it was 0.3 s. In that last run it was 18 s. We do not know why. What we saw:

- It is there without fast hand-offs. Before them, `torn-installs.toml` on 8 cores had a p99 of 15.7 s after its faults, against 0.45 s on 0.4.0. With cheaper sealing it had 1.4 and 4.1 s.
- In thread dumps a traders' node had no thread at work for three samples in a row, while the keeper's write-behind never rested and its network thread waited for it or for a sync.
  Sealed values do not compress and hidden keys have no order, so keepers may write and merge more than before. That is a guess.
- Hubs' threads often wait for `Saver`'s lock, under which an entry is now hashed and signed. The drill runs hubs at a lower priority, so the holder can be kept off its core.
- Sealing reads and seals the old value of a record that was not rewritten lately, which in an exit is every record. At equal rates a traders' node's thread did 24% more work for an update than in 0.4.0, before sealing was made cheaper.

**The whole peak** (`8cd1193`, one run, with builds and a two-core test suite beside it) repaid 391,514 leases in 63.4 s, the same as 0.4.0. All went fast, and the last was in a block after 48.9 s.
53,262 updates took over 30 s, where 0.4.0 had none. This time we watched the disk. It was busy all of every second and wrote 0.9 to 1.1 GB a second for the whole exit.
In 6 of 22 dumps a keeper's network thread was in `Intake.handOver`, waiting for its write-behind, and in 11 it was in a sync. In 9 of 22 no thread of a traders' node had work. So the stalls are the keepers' back-pressure.

The next step is to find why keepers write 112 KB for a lease whose records are about 3 KB at each. Read RocksDB's compaction statistics by column family, for 0.4.0 and for this version. Events and request ids now have wrapped keys, which fall at random among
the leases in the quiet families, where events used to be appended in order. The book also took 441 s against 197, which points the same way. We did not time 0.4.0 beside this run, so part of each gap may be the host.
