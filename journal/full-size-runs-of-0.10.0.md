# Full-size runs of 0.10.0

**Questions,** written before any machine was borrowed. Each gets one set of machines, and each figure is from one run on 8dcfe514.

1. **How long does the full market's exit take on 115 machines?** It [took 30.4 s](exit-on-small-machines.md) on 58931a2d. Since then a pot's wait has gone back from five blocks to two, and the search for paths and the
   credit for closes have changed. Only the same machines, scenario and power cuts give a figure that compares.
2. **Does every line of safety hold in the ten large scenarios?** Each needs a machine to itself, and gets one of 8 cores, [as for 0.9.0](large-scenarios-for-0.9.0.md).
3. **How do `peak`, `margin-day` and `mass-exit` run on a whole 32-core machine?** Ours is busy with other checks, and the manual has only 0.9.0's figures for that.

**Added before the third set.** `peak` needs 44 GB of disk, and a borrowed machine has 32. So `short-exit` and `overload` run in its place, since the manual still has 0.9.0's figures from them. And `month-end-in-pots` paid more
slowly on eight cores than in 0.9.0's run. Is that the code or the machine? Both releases will run it side by side.

Every build had its trained cache. The fixes that came after 8dcfe514 were in none of these runs.

## On 115 machines

**Answer.** The exit took **15.6 s**, against a goal of 20 and a limit of 10. The audit was clean, over 8.5 million operations, and all 2,145 stale claims were answered within a block.

**The fall from 30.4 s is no proven gain of the code.** These machines were faster. Their hosts took 4% of the cores under load, against 10%, and none was full at peak. The earlier tail was one machine that was. The typical node
finished 0.8 s *later* than before, about as much as the last pot came later.

The sizes of the machines, the placement, the scenario and the six machines that lost power were those of the earlier run. The later faults came late, since each step of our schedule waited for the one before:

| seconds from time 0 | the file asks for | 58931a2d | 8dcfe514 |
|---|---|---|---|
| Hub 0's machine is cut off and loses power | 165 | 164 | 164 |
| Six machines lose power | 205 | 202 to 205 | 204 to 208 |
| They are started again | at once | 209 | 212 |
| Both of hub 0's machines are lost | 265 | 266 | 270 |
| Its neighbours dispute | 275 | 275 | 275 |

| | 58931a2d | 8dcfe514 |
|---|---|---|
| Leases in the exit | 392,111 | 392,112 |
| **It took, s** | **30.4** | **15.6** |
| The limit, which is the ledger's five blocks, s | 10 | 10 |
| The last pot was funded, in the sixth block, s | 11.2 | 12.1 |
| Leases that were repaid by the next block | 97.6% by 13.1 s | 99.9% by 14.0 s |
| Half of the 85 nodes had made 90% of their repayments; 90% of them had; the last had, s | 11.7; 12.2; 30.2 | 12.5; 12.7; 13.6 |
| The same for all of their repayments, s | 12.8; 13.3; 30.4 | 13.6; 13.8; 15.6 |
| Hubs: computing; in the kernel; on disk; taken by the host; waiting, % | 31; 15; 3; 5; 24 | 32; 15; 3; 3; 25 |
| Traders: the same | 48; 22; 0; 9; 21 | 46; 22; 0; 5; 28 |
| Keepers: the same | 20; 26; 5; 9; 40 | 24; 28; 5; 4; 39 |
| Replicas: waiting, % | 64 | 69 |
| A trader's save at its keepers: at peak; in the exit, ms | 13; 29 | 8; 19 |
| Updates at peak: p50; p99, ms; failed, of 600,000 | 81; 2,189; 1,025 | 46; 604; 0 |
| Updates in the exit's 70 s: p50; p99, ms; failed, of 1.4 million | 89; 6,971; 46,758 | 48; 1,140; 1,943 |
| The book, s | 687 | 323 |
| Half of the traders' nodes held 99% of their book; 90% did; the last did, s | 485; 490; 682 | 250; 250; 320 |
| Hub 0's standby served after, s | 4.0 | 2.9 |
| The four nodes that lost power served again after, s | 21 to 53 | 27 to 44 |
| The two keepers did, s | 19 and 22 | 22 and 26 |
| Updates that failed in the 70 s around that cut; in the 15 s after | 105,292; 23,557 | 63,640; 3,575 |

The shares are `lab/where`'s means up to the 90%. Two dead machines count among the hubs, so that row adds up to 78. The kernel's share is mostly packets. Machines that waited did so mostly for the next block.

| why the last were last | 90%, s | all, s |
|---|---|---|
| A machine of traders that had lost power, and served again only 24 s before the exit. Its core was full, its mail was 35 s old, and a save took 138 ms. | 13.6 | 15.6 |
| Another that had lost power, whose compilers took a fifth of its full core | 12.5 | 14.8 |
| Every other node | 12.7 at most | 14.6 at most |

The run is within twice its limit. Of its 15.6 s, 12.1 went by until the last pot was funded: the first block with hand-offs came after 3.4 s, the fourth was half as full as the first, and a sixth took the last 2% of the leases.
We did not trace why. The machines were held for 55 core-hours.

## The large scenarios on eight cores each

**Answer.** Every audit was clean, no deadline was missed, and every stale claim was answered in its window. **But `margin-day` closed out 3,695 honest portfolios.** Each machine had 8 cores and 32 GiB, a quarter of what most of
the scenarios' lines assume. The hosts took 23% of the cores in `margin-day`, 11% in `month-end-in-pots`, 6% in `torn-exit` and at most 2% in the others.

| scenario | lines that hold in 0.9.0 | now | what was missed, with 0.9.0's figure in brackets |
|---|---|---|---|
| `cold-start` | 15 of 15 | 15 | |
| `far-apart` | 12 of 13 | 12 | Updates' p50 was 831 ms (830), against 680. |
| `month-end-in-pots` | 10 of 11 | 10 | 14,405 pots were paid in 36 blocks (23), against 20. |
| `torn-installs` | 12 of 13 | 12 | The burst did 2,004 opens a second (872) of 3,000, and 9,895 failed (21,208). |
| `mass-exit` | 12 of 13 | 12 | 36,001 updates failed in the exit (1.1 million). |
| `pile-up` | 12 of 13 | 12 | 1.3 million updates failed (a million). All 40,000 leases were handed off by their shared deadline. |
| `torn-exit` | 10 of 13 | 10 | The last torn open was refunded after 115 s (115), against 70, and two tails were too long. The last armed lease was repaid in 72 s (70). |
| `site-loss` | 11 of 14 | 13 | While a site was cut off, 1,862 updates between the others failed. The takeovers took 3.9 and 3.8 s (12). |
| `margin-day` | 11 of 16 | 11 | 20,120 of 30,000 margin steps were done in time (24,562), and **3,695 portfolios were closed out** (5,438). Armed leases were repaid in 84 s (71), and 36,159 trades failed. |
| `failover` | 11 of 16 | 12 | Some 24,000 opens (39,000) and 1.4 million updates (868,000) failed, over all phases. The takeovers met their lines, with 4.8, 4.5 and 0.6 s. |

In `margin-day` the host took a third of the cores from the time that the first jump's steps were under way, and the machine had 2% left idle. Marks gave way as they should: all 275,163 of the next 55 s were refused.
[Eight cores were known to have little to spare](steps-before-marks.md), and a slower machine to miss the calls. This is such a machine. The ten were held for 16 core-hours.

## On 32 cores

**`peak` was not run,** so the manual keeps 0.9.0's figures for it. The machine had 32 AMD EPYC vCPUs, 64 GiB and 24 GB of free disk, and its host took 5 to 8% of the cores. The first three runs had it to themselves, one after
the other. Every audit was clean, and no portfolio was closed out.

| scenario | lines that hold | seen |
|---|---|---|
| `margin-day` | 14 of 16 | All 30,000 margin steps of the first jump were done in 54 s, and all 26,696 of the second in 52. The exit of 34,026 leases took 4.5 s. **Of 89,782 trades, 43,741 were refused,** and so were a quarter of the first jump's updates. |
| `mass-exit` | 12 of 13 | 12,000 leases were repaid in 85 s, against a floor of 80. All 456 stale claims were answered within a block. No update failed, but their p99 was 105 ms, against 50. |
| `short-exit` | 10 of 10, all of safety | 390,000 leases were funded in 10.0 s and repaid in 12.6, with 0.40 ms of extra CPU each. Other updates' p99 was 367 ms meanwhile. Even updates took 11.0 cores, with a p50 of 15 ms and a p99 of 48. The book took 123 s. |
| `overload`, on four cores while 0.9.0 trained on others | 11 of 12 | The slow node did 763 marks a second at five times its load, which was its best. One update was still refused more than 5 s after the load fell, against none. |

**Why trades are refused on a machine that is half idle.** We ran the first two phases of `margin-day` again on each release, and looked at the threads. The drill gives this market four processes of traders, with one thread
for parties each. All four threads were 91 to 94% busy, and the processes used under 10 cores in all. So more cores do not help this scenario until they are given to those threads. We did not try that, or profile them.

| of 3,000 trades and 5,000 updates offered a second | trades done a second | their p99, s | updates done a second | trades with no outcome in 30 s |
|---|---|---|---|---|
| 8dcfe514, the whole scenario | 1,535 | 7.3 | 2,570 | 0 |
| 8dcfe514, two phases | 1,703 | 9.2 | 2,789 | 0 |
| 0.9.0, two phases | 1,939 | 21.2 | 3,131 | 218 |

0.9.0 did an eighth more, and answered later. That is about as much as this release's two runs differ, so these runs cannot say whether a trade has become dearer.

**The slow month's end did not repeat.** Side by side, on eight cores each, this release paid its 14,405 pots in 18 blocks and 0.9.0 in 17. Both held all 11 lines. So the 36 blocks were probably that machine's, whose host took
a tenth of its cores.

This machine was held for 22 core-hours.
