# Updates and repayments share a shard

**Problem.** In 0.9.0 other updates' p99 in `short-exit.toml` [rose from 303 to 528 ms](cost-of-0.9.0.md). The suspect was [the share for late repayments](late-repayments.md).
The goals were 300 ms, and all repaid in 12 s. **The p99 misses its goal, and the time meets it only by the median.**

**Method.** Every run had 32 vCPUs to itself, a trained cache and [probes](alternatives/exit-lanes-trials.patch) that count waits. Both builds ran under the same drill. All runs but one stopped before their audits, and
took their time from the hubs' summaries. The audited one was clean, and its report gave the same time. The host had other tenants, and *wait* is how long the vCPUs waited for it.

## The result

The builds ran alternately. The new one also has the bug fixes of 0.10.0 and the first two changes that spare an exit repeats and versions, so this is not one change's gain.

| build | repaid, s | after the last pot, s | updates' p99, ms | extra CPU a lease, ms | extra writes a lease, KB | even updates' p99, ms | wait, s |
|---|---|---|---|---|---|---|---|
| 0.9.0 | 14.15 | 3.97 | 2,327 | 0.47 | 14.5 | 54 | 50 |
| New | 11.83 | 2.38 | 426 | 0.40 | 12.8 | 35 | 9 |
| 0.9.0 | 11.61 | 2.33 | 573 | 0.43 | 15.0 | 39 | 14 |
| New | 12.41 | 1.87 | 393 | 0.40 | 13.1 | 30 | 3 |
| 0.9.0 | 11.78 | 2.44 | 381 | 0.41 | 14.1 | 37 | 4 |
| New, audited | 11.34 | 1.97 | 342 | 0.38 | 12.8 | 32 | 8 |

The medians are 11.8 s for both, and 393 ms against 573. The ranges of both overlap, and the host was busier in 0.9.0's runs. The last pot comes after 9.3 to 10.6 s, by where the exit falls between two blocks, so the time after it
is the steadier figure. The bug fixes cost nothing that these runs can show: even updates took 198 to 205 core-seconds in 18 s, against 192 to 222.

## The late share

Each row is one run of the same build, in one sitting, with a wait of under 5 s.

| the backlog gets four fifths | repaid, s | after the last pot, s | p99, ms | p99 from 7 to 11 s, each second, ms |
|---|---|---|---|---|
| Once its shard has repaid for 4 s without a rest, as in 0.9.0 | 12.14 | 2.77 | 631 | 421 to 782 |
| Never | 12.48 | 2.68 | 434 | 260 to 552 |
| For a party that has itself been repaying for 4 s | 12.11 | 2.49 | 446 | 280 to 423 |

So the share repaid nobody sooner. A shard of a thousand traders never rests, though none of them waits for 4 s. Its backlog then also escaped the crew's limit of half the threads, since it ran in the turns of input.

**Choice.** The share begins once any party has been repaying for 4 s, and lasts until the shard rests. No traders' shard met that in any run here. We kept it because on 115 small machines the last to pay were saturated traders,
whose repayments it got ahead of their updates. The third row would let such a node settle at 4 s behind, so the share stays on. **On a slow core this form is tested only by `RunQueueTest`.** It may begin some seconds later than in
0.9.0 at a node that is only a little behind.

## What an update still waits for

These are from the new build's runs above, and the profile is of one traders' node in an earlier run.

| | |
|---|---|
| The machine | It is idle for a quarter of the exit, yet traders' shards wait 50 to 57 s for a core, beside 92 to 95 s on one. The API's threads wait longer than they run. |
| Compilers | About 31 core-seconds of the exit's 150 extra. [Less speculation](short-waits.md) has lost before. |
| Young collections | Each traders' node stops 16 to 18 times, for 35 ms on average and up to 77. An update needs two nodes. |
| Saves | The median rises from 2 ms to 13 or 16, and the p99 to 81. An update has three. |
| A block | The median shard takes 26 to 81 ms to hand it to its parties, for about 12 ms of CPU. All do so at once. |
| Credit | The p99 of the wait for admission is up to 258 ms in the first 6 s. |
| The shards' own CPU | Signatures are 45% of it, and the backlog 36%. |

No one queue is long. As [before](exit-without-pauses.md#what-an-update-still-waits-for), the rest needs a cheaper exit.

## What did not win

Each row is one run, with the third row's share. The first is from that sitting, and the rest from a noisier one. In the rows with a star, saves stalled for half a second near the end, probably at the disk.

| trial | repaid, s | after the last pot, s | p99, ms | wait, s |
|---|---|---|---|---|
| No late share, no credit for updates and no sparing of keepers | 12.05 | 2.78 | 352 | 3 |
| No change* | 16.23 | 6.35 | 1,245 | 154 |
| `growth`: a peer at ease grants 16 times what is under way, for 4 | 13.62 | 3.16 | 352 | 10 |
| That, and no sparing* | 16.11 | 5.78 | 1,655 | 21 |
| That, and one thread for the backlog at a node with updates | 13.60 | 3.30 | 371 | 17 |
| The last, and all threads at a node with none* | 14.67 | 4.05 | 893 | 9 |
| `growth`, no sparing, and all threads at a node with no updates | 12.49 | 2.96 | 426 | 3 |

`growth` is the one to try again. In four runs of five, 99% of updates waited for no credit from 2 s on. It did not end the waits of the first second, and it was not tried under overload, which is what the limit is for.

**Wrong guess.** We expected the late share to be the whole loss. It was about 190 ms of 330, and credit may be most of the rest.

## The drill's polling

The drill asks the first unpaid hub 20 times a second. [The trial](alternatives/slower-polling.patch) asks nobody closely while hand-offs fill the blocks. After that the gap is a twentieth of the time since the last hand-off, from 50 ms to 1 s. Every hub is still asked
once a second. The calls are the same, so it times 0.9.0 too. By arithmetic, a node of five hubs that pays 10 s after the last pot gets 170 questions for 500, and its time reads up to 0.5 s later for 0.05.

**No gain was measured.** We gave one hub a tenth of a core, on four shared ones. It answered so slowly that either drill got under one answer a second, and its API took 16 to 18% of its CPU with both. The exits took 18.7, 22.1 and 26.3 s
with the old pace, and 25.0, 25.7, 29.1 and 37.3 with the new. The pace should explain about a second of that. Late hand-offs came in one of the first and three of the second, and we did not find whether the rest is chance.
**So it was taken out again,** and the drill times an exit as that of 0.9.0 did.

That profile showed what is left. Such a call is cold, and costs about 10 ms. `Usage` calls `GetNode` each second, which runs every check of `Problems` twice. On other machines `Outages` does so twice a second more, and `Gauges` reads
`/usage` once. The compilers took 34 to 40% of that hub's CPU, its parties 20 to 23%, and the audit trail and health checks 2% together.
