# The checks of 0.10.0's fixes

Models did all of this. Each reader had not written what it read.

## Testers

| part | finds |
|---|---|
| Cheats and lying keepers, on 0.9.0 | gadfly-1 to 6. None loses money. |
| Clients' requests against the promises, on 0.9.0 | logbook-1 to 4 |
| The operator's tools, on 0.9.0 | steward-1 to 7, of which two lose money |
| The fixes of stored bytes, alarms, tokens and treasuries | prober-1 to 3. In two runs with faults and changes of release, 16,094 payments had no wrong balance. |
| The fixes of requests and approvals | retrier-1 to 4. Two showed only after going back to 0.9.0, which read the new records and took them to mean something else. |
| The fixes of first starts and recoveries | doubter-1 and 2 |
| The fixes of curves, files and reports | appraiser-1 to 5, of which two moved money. Under kills and pauses across midnights, no figure changed in 1,492 reads of closed days. |
| The fixes of `restore`, and some of the console's | restorer-1 to 6. In two runs with faults and seven restores, 3,100 requests under a second approver left no wrong balance. |
| Clients, the console and reports, on 0.10.0 | caller-21 to 24, of which two were false failures across the upgrade. Under 16 faults, 646 payments by three clients through nginx were right. The scripts of the clients' and the supervisor's hangs hold. |
| The operator's tools and the rule for starts, on 0.10.0 | None. In 46 random steps and a roll from 0.9.0 and back, 9,766 payments had exact sums. Over 24 orderly restarts of replicas the ledger never stopped, so [read-12](bugs/read-12.md)'s one case was not built. |
| Reserved places and the search for paths | squeezer-1 and 3. Its load never made a node refuse marks. |
| The keepers' budgets, notices, reports' memory and a replica's seats | sleuth-1. A roll from 0.9.0 under faults failed none of 4,741 payments, though only five of 80 balances were checked. |
| Credit for settlements, and bounds on waits | laggard-1 to 3. It ran no cheats or mixed releases. |
| The fixes of those finds | closer-1. Through healthy hubs, 300 settlements took 4 to 5 s. |
| The fix of closer-1, and then clients, files and reports | teller-21 to 24. Settlements went through paused, slow, restarted and replaced hubs, and beside 0.9.0. Under a flood of marks, 1,200 calls were paid. Over 57 days, 980 reads of reports matched its own model. It only read the console and the clients' libraries. |
| The core, against every promise | notary-2 |
| The fixes of laggard-2, teller-21, auditor-1, notary-2 and the search for a dear renewal | prover-1 and 2. Through a starved hub 800 settlements were done, and 100 on a healthy path within 82 s. |
| The fix of teller-23 | None. Honest rows outlasted restarts, takeovers and a restore, and none of 80 revoked rows was signed. It read the fixes of seeds-3 and 4, upgrade-3, teller-24 and fitter-2 and 3, and ran none of them. |
| The roll from 0.9.0, and operators' commands that are killed | fitter-1 to 3. A standby's full copy over an old disk held in four cases. |

The fixes of margin steps, readiness, prober-1 to 3, retrier-1 to 4 and doubter-1 were only read, and most of the console's not at all. The fixes of caller-21 to 24, squeezer-1 and 3, sleuth-1 and laggard-1 hold under their finders' scripts, and another tester read most of them. That of square-1 ran only in the simulator.

## The outside check, on 0.9.0

It ran unchanged on three busy cores, without its cheat, standbys or floods. Balances, conservation and outcomes held in each run.

| shape and seed | requests, faults | result |
|---|---|---|
| `thaw` 10403 | 3,903, 9 | It failed `asks-stay`, as in [witness-4](bugs/witness-4.md). |
| `notice` 10406 | 2,762, 35 | It failed `sleep`. Its tester blames the rule, since everybody on the path was down across a deadline. Nobody else has read that. |
| `blackout` 10402 | 1,078, 2 | It failed `audit`, as in [witness-1](bugs/witness-1.md), and `progress`. |
| `crowd` 10401 | 804, 1 | It failed `progress`, and never built a crowd. |

Both failures of `progress` were probes that timed out, probably for want of cores. `sleep-rough` was not run.

## The outside check, on 0.10.0

It ran at 2f7db940, before the fixes at the limits, on three cores. A model ported it: it gives `up --begin`, and follows the two new rules of `portfolio.2`. Accounts, conservation, principal and interest held to the cent in each run.

| shape and seed | requests, faults | result |
|---|---|---|
| `crowd` 10101 | 6,471, 9 | It failed `progress`. A restart took 91 s of 90, while a second network started on the same cores. |
| `standby-cut` 10102, with portfolios and floods | 110,941, 11 | It failed `deadline` for one lease of 274, and two channels closed. Another model traced that: the ends' node was starved through its turn, its last call fell in a takeover, and the standby's hand-off was a block late. It was not reproduced. |
| `blackout` 10103, with portfolios | 2,612, 5 | Nothing failed, but no portfolio was closed out, which it is meant to reach. |
| `notice` 10104, with portfolios | 6,444, 25 | It failed `sleep` as on 0.9.0, `results` through a dead connection of its own, and `one-outcome`. |
| The cheat's act 10107 | 26 stale claims | It held. |

The port loosened `one-outcome` after that failure, and a second reader refused the change. [The product was fixed](bugs/auditor-1.md), and the rule is strict again.

## The closing runs of the outside check

Another model ran these on four cores, all with portfolios. It added rules for flawed repeats, stale views of the ledger, the loss of the ledger's majority, and updates that need no hub. Each caught a planted error.
Accounts, conservation, principal and interest held to the cent in every run.

| shape and seed | build | requests, faults | result |
|---|---|---|---|
| `thaw` 10500 | 8dcfe514 | 5,539, 34 | It passed. |
| `sleep-rough` 10501 | 8dcfe514 | 5,754, 38 | It failed the new rule for flawed repeats, which took an update with no contract for a mark's repeat. That rule now skips this case. A second reader found that looser, since the node says `FAILED` there and the manual had promised `PENDING`. The manual now makes that exception. |
| `standby-cut` 10502, with floods and the cheat | 295efb28 | 89,951, 18 | It passed, with 26 stale claims answered. |
| `cut` 10503, with the known bugs' faults | f17d2d9a | 7,294, 11 | It failed only on [limit-8](bugs/limit-8.md) and [read-12](bugs/read-12.md). |
| `shards` 10504, with operators' procedures | f17d2d9a | 12,970, 14 | **It failed `deadline`** for 2 leases of 395, by [the system's fault](bugs/laggard-2.md). |
| `flap` 10505 | f17d2d9a | 3,815, 145 | **It failed `fresh-read`** on one contract. A mark was `DONE` once its maker's own freeze had put it on the ledger, and the other end showed the version before it for 2 s after a takeover. The manual of 0.9.0 already says that `DONE` speaks only for one's own party. The rule is unchanged. |
| `standby-cut` 10601, with floods and the cheat, by a third model | 242f27e1 | 127,816, 18 | It passed. |

No rule checks the fee reserve, lying hubs or keepers, reserved places, the refusal after three minutes, or deals that are weighed at the worse price. No run drew a damaged file.

## The roll from 0.9.0

A model rolled five machines from 4858f354 to 8dcfe514, back, and forward again under load, and then finalised. It ran once. There were standbys, six portfolios with 201 margin payments, a freeze and a hand-off before each
stop, and an absent member against whom ten stale claims were made.

All nine parties' money was right to the cent, with interest taken from their events. Of 9,017 requests, 27 trades failed with `STALE`, and the slowest took 22 s. The examples, the Python client and the command line of 0.9.0
worked under edition 6. Twelve stops were timed for margin steps, but nothing shows that one was half signed. Another model repeated the roll on 242f27e1, with 7,695 requests and the same result.

## The smaller scenarios

Each ran once at 8dcfe514, on five cores of a busy machine, and held every line: `life`, `storm`, `naps`, `weekend`, `swamped-exit`, `swamped-renewals`, `thin-lines` and `age`. [The large ones](full-size-runs-of-0.10.0.md) had machines of their own.

## Changed tests

Three readers went through the tests that the fixes changed. They found all as strict as before, but for these.

| test | verdict |
|---|---|
| `LeaseWorkTest.aClose` | Its budget rose from 24,500 bytes to 24,520 after it failed by 4. A request's record has nine bytes more and is written twice, as the reader measured. |
| `FirstStartTest` | It lacks its predecessor's case of a node that has joined, and must wait for the word. |
| `RecoverTest.keepersThatWereDeclaredLostComeBackEmpty` | It was weaker, since nothing asserted that the yes had ended. [It does again](checks-made-strict.md). |
| `ResultsTest`, `CurveFileTest` | Narrower. Large errors of the clock are tested on the calendar alone, and a refusal need no longer suggest `2030-Q2`. |
| `TinyPiecesTest` | As strict, but its helper now has the size of a share written in. |
| The port of chaser-6's script | As strict only with `LATE=1`, and it does not check that its pause won the race. |
| `RollingFromLastReleaseTest` | It is skipped in a clone that lacks 0.9.0's commit. |

A fourth reader took the later changes. It also read those that hold work back in an exit, and found no loss and no wait without a bound.

| test | verdict |
|---|---|
| The simulator's schedules | No audit changed. Nine seeds in 31 now also aim at rare situations, and in half of those with cheats the old cheats rest for up to four windows. The mutations were not run again. One kept seed had gained aims, which is mended. |
| `PortfolioRulesTest`, and the simulator's model | They follow [a changed rule](bugs/appraiser-2.md), so a curve of the right index that lacks the months with lots may now close out. |
| `ExitWorkTest`, `UnseenStatusesTest` | A few pots could wait five blocks, which has been undone. One case had stopped counting every party's events, which is mended. |
| `CommitPaceTest` | As tight, around the new gap |
| `LeftBehindTest` | As strict. It also accepts a copy that stops as fenced, and was not run in that form without its fix. |
| `TinyPiecesTest` | As strict. It timed out once, probably because the audit trail had refused some of the commands that fill its share. |
| `StandbyVerdictTest` | Two cases now read the log first, and a called copy gets another verdict with the same start. A different model read that, and found it as strict. |

The testers of the fixes at the limits read the tests that those changed, and found all as strict as before but these.

| test | verdict |
|---|---|
| `CallersTest`, and the simulator's `Host` | Slightly weaker. Every protective command counts as holding its place, so one without a place is not tried there. |
| The simulator's `ReservedPlacesTest` | Weaker on purpose. Half of a hub's budget binds only a neighbour whose lease has failed. |
| `SlowExitTest` | Stricter on when a hub collects from a neighbour that says it is late, and looser on pings |
| `LatePeersTest` | It lost one assertion with the method that it tested. A new case of it, on closes, was later given 40 blocks in place of 16. |
| `OldMailTest` | Its expected failures now pass as they were written. But its burst needs only 8 of 150 settlements done, and its payout may take twice the promise. |
| `DisplacedMarksTest` | Its slow hubs had been made faster, with no reason given. They are as slow as before again, and it passes. |
| `LatePeersTest`, later | Its lines for closes begin with four places, and get five waves to grow in place of three. |
| The ports of chaser-17's and warden-2's scripts | As strict. They only add `up --begin`. |

A later tester read the changes to the portfolio's tests for margin-1 and margin-5, the fix of [flake-4](bugs/flake-4.md), and these. All were as strict, but `TwoCopiesTest` no longer deletes a standby's token in one case.

- The kept machines' tests read a mark from JSON, and expect new words about absent members.
- `SecondApprovalOnNetworkTest` waits for a payment and then requires no proposal, where it did the reverse.
- `TwoCopiesTest` writes a standby's new token itself, since [a standby no longer does](bugs/chaser-4.md). Its assertions are the same.
- `SharesTest` fills a share until the share refuses. It had stopped at any refusal, and on a fast machine the audit trail may refuse first.
- `PortfolioOnNetworkTest` moves a handed-off portfolio's price by 1% before its trade. The 6% that it used now brings a step, which is the fix of [margin-5](bugs/margin-5.md).
- The browser check waits for the panel of terms to refresh before it requires no live figures.
