# The market on 300 machines, and on 100

**Problem.** The run on 1,000 machines can be afforded once, so `whole-market.toml` was first rehearsed on 300 (`b55965f6`). `many-machines.toml` then ran on 100 (`6cacde94`).
Each column is one run. [The run on 1,000](the-run-on-a-thousand.md) came later, as did the fixes for [placement](keeper-placement.md) and for [the slow lease and the audit](torn-opens-in-an-exit.md).

| | 100 machines, `many-machines.toml`, with no machine lost | 300 machines, `whole-market.toml` |
|---|---|---|
| Opening 1.5 million contracts | 853 s | 309 s |
| 20,000 skewed updates a second, p50 / p99 | 57 / 467 ms | 32 / 87 ms |
| The median machine of traders, of hubs and of the ledger was then this busy | 77%, 27%, 5% | 47%, 34%, 9% |
| Updates that took over 30 s | 160,463, in the exit | 15,592, in the power cut |
| The busiest hub's neighbours are repaid, while a third of them cheat | 166 s | 137 s; all but one of 383,152 leases by the block at 23 s |
| Stale claims answered in their windows | all 2,145 | all 2,147 |
| 40,000 leases share a deadline | | none missed |
| The ledger's leader loses power | | at most 3.5 s between blocks |
| 50 machines lose power | | nothing lost; nodes serve within 39 s, and keepers within 45 s |
| The audit | clean | one finding, in a cheat's own books |

## On 300

There were three replicas with four cores, ten hubs' machines with two to eight, 281 machines with one, and six drivers. They ran 147 nodes of hubs, 144 of traders and 228 keepers.
Power was really cut. Hub 0 was silenced, cut off from power, and started again with empty folders.

- **The power cut misses its 30 s.** The median node served again in 19 s and the last in 39 s. That one had waited 11 s for keepers and loaded for 13 s, while its own keeper started on the same core.
  A later commit starts the keeper only once the node serves. It has not been timed on real machines.
- **Opens outran the one-core hubs.** At 3,000 a second their median was 11 s, and 9,360 took over 30 s. Some were still under way 70 s later, when hub 0 died.
- **One lease set the exit's time.** The ledger had all other hand-offs after 17 s, and their hubs were repaid by the block at 23 s. One more was funded at 55 s, and the clock stopped at 137 s.
  It was [most likely one of those late opens](torn-opens-in-an-exit.md). The figures for CPU and disk a lease run to 137 s from a baseline full of faults, so they mean nothing.
- **The audit had one finding.** An open was torn by hub 0's death. Its last end was a cheat, which claimed that channel with version 0 while it held version 823. The channel closed below 823.
  The lease is void at both parties with nothing locked, but the audit saw no payment of the cheat's proxy. We think that hub 0's keepers answered with 822, which lacks the proxy, so that the stake came back as free balance.
  The audit excuses a cheat's write-off only in a channel that is empty, and this one was not. A test [later showed this](torn-opens-in-an-exit.md#the-audits-finding), and the audit was changed.

## On 100

We missed the moment to cut off hub 0, so it was alive when its neighbours claimed its channels, and its work is in the figures. The run is therefore not comparable with the 154 s of release 0.4.0.

**Spreading keepers by load made this size worse.** With 30% of the machines for hubs, those were 27% busy and the traders' 77%, against 51% and 62% before. The busiest were full even before the exit,
the p99 was 467 ms and not 135, and 160,463 updates took over 30 s in the exit. Placement seems to expect more of a hub's core than it uses outside an open or an exit. Try a smaller share for hubs first.
