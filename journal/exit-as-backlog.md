# An exit as backlog, with fewer versions and no lease written

**Problem.** With [the new quorum](cost-of-the-new-quorum.md), `short-exit.toml` took 26 to 27 s, and other updates had a p99 of 3 s. Each lease cost 1.0 ms of CPU and 30 KB of disk.
The goals were 15 s, 150 ms, 0.4 ms and 10 KB.

## What a profile showed

We sampled every process of one full-size exit, and logged its collections. Other work had much of the machine, so that run took 46 s, and only its proportions count.

| in the first 30 s | µs a lease |
|---|---|
| Traders' parties, with the updates; hubs' parties | 314; 246 |
| Of the hubs': reading leases; signatures; sealing | about 50; 55; 32 |
| Nodes' collectors | 122 |
| Keepers | 145 |
| Replicas | about 100 |
| Nodes' compilers | 54 |

Three things in it were not flat.

- **Every node paused for 200 to 400 ms about once a second**, and once for over a second. Leases waited for their removal as decoded objects.
- **Lateness made more work.** After three blocks a waiting lease was written whole, and proposed from both sides. A trace of a small exit had 3.4 writes of each lease, where our test counted none.
- **Repayments were due at once**, as all mail is, so updates queued behind tens of thousands of them.

## Roofline

| limit | |
|---|---|
| The ledger | 390,000 hand-offs of 53 bytes fill 4.7 blocks, with each sender's last place half empty. So the last pot comes 9 to 11 s after the word. **10 s needs a smaller hand-off.** |
| Versions | The leases cross 76,000 live channels, so 0.2 versions a lease is the least. Each has two signatures, two checks and six writes of 450 bytes, which we put at 300 µs in all processes. |
| Leases | Four parties each read one, check it and book it, for about 15 µs. Three replicas take about 60 µs together. |
| In all | About 0.18 ms, and 0.9 KB of records, which five disks each write at least twice. |

## The changes

A *tenth* is `short-exit.toml` with 39,000 leases, 64 hubs, 3,000 traders, 30 places a block and 1,500 updates a second. It ran on seven shared cores, with the live hubs in one process of three threads.
Each figure is one run. The first five changes were timed only together, so their rows give what a test of `ExitWorkTest` shows with the change taken out.

| change | gain by itself |
|---|---|
| Each step of a version that only repays is backlog (`RepaymentQueue`) | A flush for an update does none of them. |
| A waiting lease is kept as its stored bytes (`ShelvedLeases`) | Not measured alone. It costs a decoding for each step, of about 4 µs. |
| In the thick of an exit it waits a third of a window | No lease is written because a neighbour is behind. The hand-off's own timer still cut that short at 20 s, until a later fix. |
| An end next to the dead hub notes its pots in its claimed channel | 0.7 writes a lease, by the paths' shapes. A tenth now writes 2 bytes of leases for each. |
| A removal waits for its neighbour's turn (`UnseenStatuses`) | No version is begun for the few leases that another channel's proposal brought up. |
| One party of a channel proposes, whichever way a lease runs | In a tenth, 1.17 signatures a lease for 1.75, and 30 KB of disk for 33. The CPU did not differ: 0.73 ms for 0.70. |
| Events leave out what they share (`EventsRecord`) | 0.37 KB of events a lease. The earlier trace had 0.6. |
| While hand-offs queue at the ledger, a channel has a turn in every second block | In a tenth, 0.89 signatures a lease for 1.25, 2.7 writes of channels for 3.7, and 25 KB of disk for 29. See below for the rest. |
| A waiting status is kept as bytes | None that a tenth could show. It ran together with the row above, and its collectors take under 20 µs a lease either way. |

A fifth, with 78,000 leases and 4,000 updates a second, overloaded those cores. There the first five changes took the time from 43.7 to 36.8 s, and the disk from 35 to 25 KB.
A tenth then kept up with the ledger. It was repaid 0.6 s after its last block, in 12.1 s, and updates had a p99 of 187 ms against 41 before the exit.

A tenth overstates two costs. Compiling is 0.27 ms of its CPU a lease, and does not grow with the book. Its keepers are still filling new log files with zeros, which doubles their writes.

**The last two changes gained only in counts.** With them a tenth took 12.8 s, 0.72 ms a lease and a p99 of 295 ms. Without them it took 11.7 s, 0.59 ms and 187 ms, and on an earlier commit 13.1 s, 0.73 ms and 187 ms.
The blocks' phase accounts for the time, since all three were repaid within a second of the last block. The replicas' unchanged work cost 15% more in the first run than in the second. But the traders' compilers took 45% more,
and that may be ours. We kept both changes because the full size is short of CPU, where a tenth is not.

We also began a tenth with no speculation in the compiler (`PerMethodTrapLimit=0`), in the hope that an exit would then not throw away the updates' code. Its book opened at under half the usual pace,
beside another drill, and we stopped it before its exit.

## At full size

`short-exit.toml` ran three times on each commit, on 32 idle cores. The later commits also have the store's cache of leases, shorter hand-offs and the ledger's quicker intake, so the gains are not these changes' alone.

| commit | has | repaid, s | updates' p99, ms | CPU a lease, ms | disk, KB |
|---|---|---|---|---|---|
| 0d54e2db | None of them | 25.9, 30.6, 26.2 | 3,588, 5,407, 2,769 | 1.00, 1.11, 0.98 | 30 |
| 882a29ea | The first five | 18.7, 20.1, 17.3 | 1,180, 1,163, 1,303 | 0.64, 0.68, 0.63 | 18 |
| 0d7567f8 | All but the last two | 16.9, 13.9, 16.5 | 791, 520, 774 | 0.56, 0.50, 0.56 | 15 to 17 |

**None of the four goals was met there.** The last pot came at 10.5 to 11.3 s, when in one run 40% of the leases were repaid. So the nodes are still the limit, at three times the roofline's CPU. What is left:

- Collectors and compilers took 25 core-seconds each in that run.
- In a crowded run of a commit between the last two, every node still had a full collection, of 0.6 to 0.9 s. A traders' node began with 900 MB of its 1,080 MB of old generation taken, and 750 MB were live.
  That pause alone would break the goal for updates, so try a larger heap or a smaller cache first.
- Each sender reads all its leases again a third of a window after the claim, since the agenda cancels nothing.
- An end reads the contract of a lease under two windows old at each step, which was 20 µs a lease in a tenth.

## How many versions

A model drew 390,000 paths as the drill does, and spread them over five blocks. Each cell is thousands of versions, with those after the last block in brackets. A channel with 32 removals never waits.

| order of each sender's hand-offs | a channel goes at once | waits one block | two |
|---|---|---|---|
| Any | 240 (48) | 161 (57) | 127 (62) |
| By the money in the smallest channel, as built | 157 (14) | 111 (17) | 95 (22) |
| By a hash of that channel | 165 (32) | 118 (43) | 101 (52) |
| By the sender's own other channel | 205 (41) | 143 (52) | 117 (58) |

A tenth had 0.58 versions a lease, which is near the model's 0.64 for any order at that size. Its senders have only a few places each, so their order may not count for much.
[A later rule](cheaper-repayments.md#which-removals-wait) has replaced this one. We had [rejected waiting](exit-by-channel.md#fewer-versions) because it could delay the last block's leases. But a block shows whether it has left hand-offs in the queue: it is full,
and the later lanes have only their floors. A channel now waits only then. If the queue ends exactly with a block, half of the channels lose that one block.

## Not built

| idea | why not |
|---|---|
| Work out a lease's removals at its status, and never decode it again | It would save about 25 µs a lease, and needs a second form of the totals and the events. |
| Wake at a claim only the leases that this party must hand off | About 15 µs, spent while the first block is awaited. It needs a bit for each slot, which a standby must keep too. |
| Keep no bytes on the shelf, and read the store's cache again | Less would reach the old generation, but a book that overflows that cache would read its disk twice as often. |
| Let ends count their versions only after the exit | It moves work past the clock, and saves none. |

**Wrong guesses.** We expected to find the parties in interpreted code, and 96% of their Java samples were in optimised code. The last round concluded that proposals do not cross, since only
a lease's right party proposes. But leases cross a channel both ways, so both of its parties did, at the same moment. Our test of the neighbour's turn passed without that rule once ends proposed, and had to be rewritten.
