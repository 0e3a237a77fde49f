# An exit that works by channel

**Problem.** [Earlier work](exit-costs.md#at-full-size) left the busiest hub's exit at 45 to 63 s, with 1.5 ms of CPU and 100 KB of disk for each lease. The goals are 18 s, 0.5 ms and 15 KB.

**How we looked.** `drill/timeline` prints a line for each block of an exit: what it funded, what was repaid, and the cores and disk used. A sampling profiler on 150,000 leases
put the hubs' threads at 35% signatures of channel versions, 23% sealing and 18% reading leases. A model that draws paths as the drill does gave the counts for 390,000 leases:
863,000 removals on 77,000 channels, of which 19,000 join two hubs. The busiest neighbour has 52,000 leases and sends 24,000. So most channels are small, even between hubs,
and no hub is the limit by itself. With one version for each channel and block there are 270,000 versions, or 0.7 for each lease.

## No lease is written

A fast hand-off's status follows from the terms, the pot's hop and height, and which side sent it. The channel's record is written with the version anyway, so it now notes those,
in about eight bytes for each removal (`UnwrittenRemovals`). Whatever reads a lease adds them. The claim on the pot writes every lease within a quarter of an hour, and that drops the note.
So this work is saved, and not only put off.

- A note names a slot, and holds the version that emptied it. A later lease in that slot was added by a later version, so the note does not apply to it.
- A view reads the lease and then its channels, and the note can be dropped in between. It reads the lease again if the channel has ever had a note since the proxy was added.
- Every write of the channel repeats its notes, so it keeps at most 2,048, and further leases are written as before. So are those of complete hand-offs.

A record of its own for each version's removals would have been one more write, and a scan for every view. Keeping the leases in memory until the rush is over would take about 2 GB.
The price of our choice is a read of one or two channels for each lease that a view shows. We did not time listings.

| | before | after |
|---|---|---|
| `ExitWorkTest`: writes of leases, for each lease | 4 | 0 |
| 150,000 leases on a shared machine, one run each: CPU of the parties' threads, s | 108 | 75 |
| CPU for each lease beyond the updates', ms | 1.62 | 1.15 |
| Disk for each lease, KB | 44 | 18 |
| Sealing's share of the hubs' threads | 23% | 12% |
| Repaid, s | 13.2 | 13.3 |

The second of those runs also had the order below, half the threads for backlogs and not a quarter, and Raft logs that grow by 32 KB, since each sync was charged for a whole megabyte.
Those were not measured alone. Other work kept the machine busy, so the times say little.

## Fewer versions

| in the model, over six blocks | versions | of which after the last block |
|---|---|---|
| Any order | 270,000 | 37,000 |
| By first end, or by the sender's other channel | 244,000; 225,000 | 33,000; 30,000 |
| Any order, and a channel waits for every second or third block | 196,000; 161,000 | 47,000; 55,000 |
| **By the money in the path's smallest channel** | 183,000 | 5,000 |
| The same, and a channel waits for every second or third block | 134,000; 114,000 | 9,000; 14,000 |

We built the fourth row. Statuses also wait by channel across blocks (`UnseenStatuses`), so a party that is behind makes fewer versions by itself. We did not build the waiting:
when cores are short that gives the same, and when they are not it only delays.

The order was then timed by itself on a quiet machine of 32 cores, in three alternating runs. The scenario was `busiest-hub.toml` with 400,000 contracts, 390,000 of them on the hub, and 20,000 updates a second
from 33 s before its death until 24 s after the word. Both builds had cheaper sealing, fewer merges at keepers and no pacing of statuses. All audits were clean.

| | repaid, s | last hand-off in a block, s | CPU a lease, ms | disk a lease, KB | updates' p99 before, and in the exit, ms |
|---|---|---|---|---|---|
| Sent as they are read ([the patch](alternatives/unsorted-hand-offs.patch)) | 26.3, 23.0, 25.7 | 25.1, 22.5, 13.1 | 1.21, 1.11, 1.16 | 20, 23, 23 | 41 to 51; 800 to 1,230 |
| Smallest channel first | 27.9, 29.1, 21.8 | 27.1, 28.9, 13.1 | 1.23, 1.29, 1.08 | 22, 22, 22 | 44 to 50; 1,280 to 1,990 |

**The order gained nothing that these runs can show**, and the updates' tail was worse with it. Every party was several blocks behind, so both builds shared versions across blocks. We kept it on the strength of the model,
for hubs that have their own machines and keep up. That has not been measured, and if it shows no gain there the patch should be applied.

## Senders go first

In four of those six runs some hand-offs came long after the sixth full block, as a trickle of a few hundred or thousand a block. A hub that was still reading its leases when the first statuses came
sent 32 for each of its turns, among a dozen hubs that each took up to 256 statuses in theirs. That rate fits the trickle, though we did not see it in a trace.
A party that is sending now takes no statuses, and goes ahead of those that do. Tests show both. **It has not been run at full size.** The two runs with no trickle took 21.8 and 25.7 s.

## What is left

In those two runs the sixth full block came at 13.1 s, so the ledger is at its limit. By then only 90,000 to 160,000 leases were repaid, and the machine was full:
traders had 14.5 cores, hubs 8, keepers and replicas 2.5 each. Beyond the updates' own share the exit took about 430 core-seconds, which 20 spare cores need 21 s for. Part of that is the updates'
own work, which costs more once every core is busy. Compilers took 60 to 80 s and collectors about 40. That full machine is also why updates' p99 is 20 to 40 times what it was, against a goal of 1.5.

So 18 s needs about a fifth less CPU. What remains in the parties is the versions, with two checks, two signatures and seven records each, and six reads for each lease.
A table in memory would save the hubs' half of those reads, about 30 core-seconds, and was not built.

## Young leases

A lease under a window old went in the complete form, so 12,000 of them took two blocks. The rule was there so that invented terms can be voided, but a claim on a pot never waited for arm-by.
What the wait really prevented is that a party joins a lease after its pot, since it keeps no status of a lease that it does not have. Hubs already took no offer after a third of a window.
The last end now takes none after half, and the ledger takes a fast hand-off from then on. The exhaustive model does not have this rule. The simulator's cheats hand off at the first height allowed,
and the mutation `fast-join-late` fails a scripted test.

With 12,000 leases in a book of 40,000, all hand-offs now fitted one block, and 8,761 were fast. That run had processes sized for 6 cores on an overloaded machine, and took 9.3 s. `batched-exit.toml` itself has not been timed since.

## With senders first, at full size

`peak.toml` at `e6851010` repaid 391,514 leases in 15.5 s. The last hand-off was in a block at 12.7 s, with no trickle. In [three alternating runs](full-size-runs.md#the-peak-soon-after-the-engine) the last came at 11.5, 13.1 and 12.5 s.
The slow run of the three, 21.5 s, used 1.39 ms of CPU a lease against 1.0 and 1.09. That build also had the engine's run queue and the servers' cache, so the gain is not that of this change alone.
