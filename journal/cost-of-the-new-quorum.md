# What the new quorum and the fixes to 0.6.0 cost

The [quorum](keeper-quorum.md) adds a keeper, but no save waits for the node's own disk. [Sealed signatures](bugs/unsaved-signatures.md) add a save to
each round of a channel or lease. The ledger now archives every block. This page times them together, before any work on speed.

`drill/measure scenarios/short-exit.toml` ran on 9345131b (0.6.0) and 26413ddd alternately, three times each, after `keelrow train`. The machine had 32
AMD EPYC vCPUs and ran nothing else. Each cell has the runs in order. All six audits were clean, and no update failed.

| | 0.6.0 | 26413ddd |
|---|---|---|
| **Neighbours of the hub with 390,000 leases repaid, s** | 23.3, 21.8, 24.8 | **27.4, 26.3, 27.2** |
| Updates' p99 in the minute of the exit, ms | 2,061, 2,589, 2,556 | 3,420, 2,888, 3,404 |
| 20,000 even updates a second: p50, ms | 24.0, 20.6, 20.8 | 12.7, 13.8, 13.8 |
| Their p99, ms | 47.0, 39.5, 40.5 | 32.8, 33.2, 33.8 |
| Cores for those | 9.7, 9.2, 8.9 | 11.4, 11.6, 11.7 |
| Opening 420,000 contracts, s | 104, 96, 110 | 107, 103, 111 |
| Disk for those, GB | 11.1 | 14.3 |

So an update waits a third less, and costs a quarter more processor time. **The exit takes a sixth longer.**

No change was timed alone, so the causes are guesses. An update probably gains from losing the second sync. It probably pays for the fourth keeper, and
for more commits, since `CommitPace` commits more often as saves get quicker. The exit is short of cores, so any added work lengthens it.

A first timing on three loaded cores had four keepers *slower* than the old three, with a p50 of 48 ms against 30. That misled, since the fourth
keeper there took its processor time from the others.

The replicas' quotas on unpaid transactions came after this commit, and are not in these runs.
