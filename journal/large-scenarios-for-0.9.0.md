# The large scenarios on eight cores each

**Question.** Does every line of safety hold in the largest scenarios, after this release's changes to admission, repeats and the order of work? They have up to 30,000
traders, and each needs a machine to itself. The 32-core machine was busy with other checks, so each got a virtual machine with 8 cores and 32 GiB. That is a quarter of what
their lines of speed assume, so most of them also run far past their machine's capacity.

**Answer.** Yes. Each ran once on ab1ba667, and every audit was clean. No deadline was missed, and every stale claim was answered in its window. The hosts took from 2% to
56% of these machines' cores in the moments that we looked.

| scenario | lines that hold | what was missed |
|---|---|---|
| `cold-start` | 15 of 15 | |
| `far-apart` | 12 of 13 | Updates' p50 was 830 ms, against 680. |
| `month-end-in-pots` | 10 of 11 | 14,405 pots were paid in 23 blocks, against 20. |
| `torn-installs` | 12 of 13 | The burst did 872 opens a second of 3,000, and 21,208 failed. |
| `mass-exit` | 12 of 13 | 1.1 million updates failed in the exit. |
| `pile-up` | 12 of 13 | A million updates failed. All 40,000 leases were handed off by their shared deadline. |
| `torn-exit` | 10 of 13 | The last torn open was refunded after 115 s, against 70, and two tails were too long. Nine tenths of the armed leases were repaid in 10 s, and the last in 70. |
| `site-loss` | 11 of 14 | 48,469 updates failed in the two faults, and the takeover took 12 s against 6. |
| `margin-day` | 11 of 16 | Only 24,562 of 30,000 margin steps were done in time, and **5,438 portfolios were closed out**. The exit took 71 s, and 59,859 trades failed. |
| `failover` | 11 of 16 | Takeovers took 5.6, 4.8 and 2.0 s, against 5, 5 and 1. Some 39,000 opens and 868,000 updates failed. |

These runs do not show whether the lines of speed hold on 32 cores. A torn open [may take two windows](torn-opens-in-an-exit.md), so the 115 s is within its bound. We did not trace
the armed leases that took a window.
