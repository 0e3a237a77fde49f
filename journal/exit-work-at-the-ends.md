# Two ways to move an exit's work at the ends

**Problem.** In the busiest hub's exit, updates' p99 is 48 times what it was before, against a goal of 1.5. [Traders' nodes](exit-by-channel.md#what-is-left) use the most cores then, and two parts of their work looked movable.

| design | why it might help |
|---|---|
| [Put off statuses](alternatives/put-off-statuses.patch) | An end next to the dead hub can remove no proxy, so it writes the lease and repays nobody. That write can wait a third of a window. |
| [Repayments as backlog](alternatives/repayments-as-backlog.patch) | A hub's proposal to remove proxies is mail, so it is due at once and updates queue behind it. As backlog it gives way to them. |

**Method.** The scenario was `short-exit.toml` cut to 40,000 leases on hub 0, 60 hubs, 2,500 traders and 2,000 updates a second, with `--cores 6`. Each patch ran three times, and `2e755e2a` was started beside it each time.
Other work kept the load at 45 to 115 on 32 cores, so only the two runs of a pair can be compared. All audits were clean.

| | repaid, s | updates' p99, s | extra CPU a lease, ms | extra disk a lease, KB |
|---|---|---|---|---|
| Unchanged | 27.8, 59.0, 39.3 | 3.8, 12.8, 7.9 | 1.66, 1.47, 1.51 | 29, 22, 24 |
| Put off statuses | 28.4, 53.0, 38.8 | 2.4, 14.2, 6.1 | 1.69, 1.29, 1.53 | 29, 19, 25 |
| Unchanged | 31.4, 17.3, 18.6 | 5.5, 1.5, 1.0 | 1.71, 1.73, 1.58 | 30, 29, 28 |
| Repayments as backlog | 24.7, 14.2, 16.0 | 4.9, 0.8, 1.9 | 1.41, 1.52, 1.55 | 27, 27, 26 |

**Choice.** Neither is in the product, and neither showed a gain in the tail.

- Putting off statuses gained nothing. These exits outlasted its 20 s, so the work came back inside them. In a quicker exit it would only be moved past the clock, and a lease's view would lag by ten blocks.
- Repayments as backlog **repaid 14 to 21% sooner in all three pairs**, which we had not expected. We guess that slower acceptances let a hub put more removals in each version, and did not count them.
  It passes 2,000 of the simulator's seeds, but has no test of its own, and credits do not see the mail that it sets aside. Time it on a quiet machine at full size before anything else here.

**Also seen.** In the overloaded runs of every build, some hand-offs still came as a trickle, for up to 25 blocks. With the load under about 70 they took two. So [sending first](exit-by-channel.md#senders-go-first) has not cured that for a hub that is short of CPU.
