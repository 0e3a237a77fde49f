# What 0.9.0 costs in speed

The build that was timed is `7909c7f6`, which lacks the last fixes of 0.9.0. The machine had 32 AMD EPYC vCPUs and ran nothing else, but its host had other
tenants. Both builds had run `keelrow train`. Nothing was tuned, and every audit was clean.

## The short exit

`scenarios/short-exit.toml` ran alternately on 0.8.0 (`9306d04a`) and on that build. No update failed.

| run | build | repaid, s | funded, s | updates' p99 meanwhile, ms | extra CPU a lease, ms | extra writes a lease, KB | even updates: p50 / p99, ms | their cores | CPU for each, µs | book, s | vCPUs' wait for the host, s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 0.8.0 | 12.83 | 9.56 | 340 | 0.47 | 15.3 | 14.3 / 30.7 | 10.3 | 513 | 96.6 | 12.6 |
| 2 | 0.9.0 | 11.59 | 9.82 | 319 | 0.40 | 13.6 | 14.4 / 41.1 | 10.7 | 534 | 102.6 | 22.6 |
| 3 | 0.8.0 | 13.84 | 10.24 | 283 | 0.47 | 15.6 | 14.4 / 34.5 | 10.2 | 508 | 103.0 | 9.6 |
| 4 | 0.9.0 | 12.91 | 9.99 | 643 | 0.43 | 14.2 | 14.5 / 34.7 | 10.6 | 531 | 102.5 | 6.1 |
| 5 | 0.8.0 | 13.35 | 9.75 | 305 | 0.48 | 15.3 | 14.2 / 31.1 | 10.2 | 509 | 97.8 | 7.7 |
| 6 | 0.9.0 | 14.62 | 10.44 | 623 | 0.45 | 14.5 | 15.7 / 41.8 | 11.3 | 564 | 105.7 | 25.6 |

**The exit is not shown to be faster.** Its median of 12.9 s is inside 0.8.0's range. The same 0.8.0 took about 16 s [on a busier host](cost-of-0.8.0.md), so
the fall from that figure is no gain of this release.

By the medians, a lease in an exit costs 9% less CPU and 7% fewer writes. An update costs 5% more CPU, and the even updates' p99 rose from 31 to 41 ms. For
these four the builds' ranges do not overlap, though for the last they nearly touch. **Other updates' p99 in the exit doubled,** from 305 to 623 ms. It was
high in two runs of three, and one of those had the least wait for the host. No change was timed by itself, so we do not know the cause.

## The full market

`peak.toml` ran once on the same machine, before those runs. The wait for the host was not recorded for it. The figures of 0.8.0 and the targets are those of
issue 54. They come from another day, so the two columns are no alternating comparison, and the host slowed the one with a star.

| | 0.8.0 | 0.9.0 | target |
|---|---|---|---|
| The busiest hub's neighbours are repaid, for 391,514 leases | 45.5 s* | 15.4 s | 15 s |
| The same in `short-exit.toml`, worst of three | 16.0 s; 13.8 s above | 14.6 s | 12 s |
| Other updates' p99 in that exit, median | 369 ms; 305 ms above | 623 ms | 150 ms |
| 3,000 opens a second through one hub, beside 20,000 updates: p99 | 1,405 ms | 3,566 ms | 200 ms |
| Marking every contract at a fixing | 89% in 30 s | 70% in 30 s | all in 15 s |
| 100,000 updates a second | 36% confirmed | 48% confirmed | all, with a p99 of 250 ms |
| Cores for 20,000 even updates a second | 11.4 | 11.2 | 7 |
| Their p99 | 42 ms | 45 ms | 30 ms |
| Disk for an update | 10 KB | not measured | 3 KB |
| Opening the book | 293 s | 414 s | 180 s |
| Memory; disk | 30 GB; 44 GB | 29.8 GB; 44.5 GB | 24 GB; 30 GB |
| An open's round trips | about 18 | not measured | 14 |

**No target that was measured is met,** and none of the scenario's twelve lines of expectations holds. The opens, the fixing and the book are worse than in
0.8.0's run. One run of each cannot tell the build from the host. The smaller book of `short-exit.toml` opened only 5% more slowly than on 0.8.0.

| phase | seconds | CPU, s | memory, MB | request | offered | failed | p50, ms | p99, ms | slowest, ms |
|---|---|---|---|---|---|---|---|---|---|
| `warm` | 20 | 211 | 29,755 | update | 399,717 | 0 | 19 | 164 | 338 |
| `peak` | 40 | 443 | 29,789 | update | 801,679 | 0 | 18 | 52 | 170 |
| `even` | 40 | 450 | 29,819 | update | 799,679 | 0 | 15 | 45 | 110 |
| `installs` | 20 | 474 | 29,875 | update | 399,723 | 0 | 87 | 1,721 | 2,703 |
| | | | | open | 59,936 | 0 | 582 | 3,566 | 4,004 |
| `fixing` | 30 | 500 | 30,009 | mark | 1,553,047 | 465,518 | 11,198 | 29,802 | 29,983 |
| `five-times` | 30 | 611 | 30,248 | update | 3,000,827 | 1,569,790 | 2,740 | 13,754 | 28,033 |
| `keeper-down` | 40 | 457 | 30,261 | update | 800,580 | 27,140 | 19 | 4,184 | 8,364 |
| `exit` | 200 | 2,767 | 30,714 | update | 4,000,804 | 0 | 17 | 435 | 2,333 |

`keeper-down` starts on the backlog of `five-times`, which is the likely cause of its failures. Their times and error codes were not kept.

An open's 4.2 ms is the CPU of `installs`, less that of 20 s of `peak`, for each open. It is probably too low, since work that ran past the phase's end is left out.

In the exit the last pot was drawn after 10.6 s, in five blocks. Until all were repaid, other updates' p99 was 1,491 ms, against 33 ms before. Each lease
cost 0.55 ms of extra CPU and 16.5 KB of extra writes. The audit checked 14.0 million operations.
