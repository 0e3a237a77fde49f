# What fixes left open, and leads

[The README](../README.md#known-issues) lists the open bugs, and [another page](suspects.md) the suspects of 0.7.0. Models found all that is on this page.

## Leads

| lead | state |
|---|---|
| Each of three guests' downloads may hold about 130 MB of a keeper's heap that nothing counts. Counting it broke an honest catch-up. A guest's 72 peers can keep a keeper busy with unasked summaries. | By reading |
| A keeper's file of guests drops half a character of a guest's own host name. | Shown in a direct call |
| A hub of 0.7.0's kept folder waited two minutes to load its parties, with a load of 400 on 32 cores. | Seen twice in one run, and not at a load of 200 |
| The demo stopped with "this party has no lease" after its hand-off, at that load too. | Seen once |
| No open finished for 38 s while two sites were cut from each other and one had restarted. | Seen once |
| With 30% of packets lost at one site, opens stall everywhere for up to 30 s. | Seen |
| The command line of 0.7.0 cannot send a collateral of 0 to a node of 0.8.0. | Seen once |
| A link with another name defeats `restore`. | Did not show, since `backup` refuses the path |
| A number past 2^62 in a keeper's packet, and a segment's number of 19 digits. | Shown in tests, and fixed |
| Ten million records of segments, and slow guests that hold all places for copies. | Changed by reading, and not shown |
| One log's records that are set aside keep every log's orphaned segments at that keeper, against their quotas. | By reading |
| A copy that still hears one other node is not replaced by its standby. | By reading |
| `restore` in the middle of a change of keepers may go back to the old list with no warning. | By reading |
| A serving copy that answers `NOT_READY` for a hung disk makes the console turn to the standby. | By reading |
| An unanswered mark is never claimed, though under `forward.1` it sets the payout if no value is ever posted. | By reading |
| A notice may act again after a thaw, which costs a cent. | By reading |
| `replan` passes on no quota. | By reading |
| With far more than 1,024 due notices, one may miss the bound of promise 10. | By reading |
| After an outage of the ledger every node opens a second stream, which can push keepers out of a replica that is full. | By reading |
| The other end can put off a sleeper's freeze by about three windows, during which only a spare lease's interest runs on. | By reading |
| The ledger can wait for a dead candidate after a removal that 0.8.0 left unfinished, or if that candidate's settled seats are two changes old. | By reading |
| Damage that is found in `history/index` while a node runs is mended only at the next start, and raises no problem. | By reading |
| Two keepers waited for news from the ledger whenever `status` was asked for two minutes, on a short clock and at a load of 400. | Seen once |
| At that load a new node's standby served first, which `CutOffCopyTest` does not expect. | Seen once |
| A node that was restarted on one core under 1,300 updates a second refused about 10,000 of them. A node's start still grows with its live book. | Seen |
| Swamped keepers were back in 5 s after a flood of opens. The run with marks alone, which took 10 to 20 s, was not repeated. A bystander on a flooded node has four or five times its usual p99. | [Seen](overload.md) |
| The worst `CollectPot` of a portfolio reads about 250 curves of 340 months, and is free when it is refused. | By reading |
| A renewal that a party which is behind has not yet signed still fails at the usual height. | By reading |
| In `margin-day.toml` on eight cores, calls of two minutes are met with little to spare, or [not all](bugs/gauger-1.md). No curve follows its second jump, so it does not test whether those calls are met in time. | [Measured](steps-before-marks.md) |
| In `torn-exit.toml` a few armed leases took a whole window. | Seen once |
| On starved cores `weekend.toml` closes no channel, but still hands off its leases. It and `naps.toml` refuse updates after their faults. | [Seen](bounded-patience.md) |
| A crowd of opens gets in before a hub can object, and opens that wait for a hub's credit are refused only after three minutes. A counterparty that stalls, with a flood at the hub, can hold a node to one open a window there. | In the simulator, and by reading |
| While others on its node repay, a party's due contracts and bulk marks can wait 4 s between runs. | By reading |
| A merge that is under way when a backup is copied into the `records` of a running standby can probably delete a restored table. The node would then wait for the rest of the copy. | By reading, after [flake-1](bugs/flake-1.md) |
| A hub's list lacked one of its channels, under heavy load and on a short clock. | Seen once |
| A typed operation on added rules can be done and never answered, if the state does not parse as that type. | Seen for a mark before [roller-2](bugs/roller-2.md), and by reading for others |
| A proposal whose ask was granted another way stays listed until it expires. | By reading |
| A re-route or a change of collateral can still time out on a restart. | Seen |
| The first `GetBook` after a start takes up to 2 s for 100,000 trades. | Seen |
| `contract updated` does not say what changed, rows that match by themselves say `approval needed`, and an open's `NO_PATH` names no channel. | Seen |
| Release 0.8.0 still opens a folder of this release until edition 6 is in force, though without harm. A folder that went from 0.9.0 to 0.8.0 with a delta pending can still be spoilt. | [By reading](bugs/warden-1.md) |
| A cleanly stopped old disk of a node with no standby still refills keepers that are all blank. `recover` names a node's other copy, and cannot ask it. | By reading |
| A token that may not read a party is told `FAILED` with `FORBIDDEN`, whatever became of that id. So is one with the wrong role, if the id has left no trace yet. | By reading |
| The lifetime of an ask that has only been refused as overload begins again after a restart, or after two minutes with no repeat. | By reading |
| A portfolio whose own index is no longer posted stays open for trades while its publisher seals others. | By reading |
| A statement has no place for a doubt, so its rows go by a wrong ledger clock until that is put right. | By reading |
| `risk_feed.py` is not refreshed when a frozen strip's month matures, which has no event. | By reading |
| A mark's age ignores a machine's suspend, so it may act twice. | By reading |
| Moving a standby's `operator.token` away for a moment may revoke the live token at its takeover. A failed sync is reported as `disk_full`. | By reading |
| A flood of notices might push honest first senders out of `Seconders`. | By reading |
| A standby's old list may undo `keeper use` at a switchover. | By reading |
| `contract withdraw` by reference may say "Withdrawn" of a dropped earlier open while a later one stands. An approved request whose asker has lost its role is audited every second. | By reading |
| A crash between a recovery's refill and its first entry may leave no mark on the ledger. `recover` can say "That loses no save" before the node has asked the ledger. | By reading; seen |
| A replaced copy that is cut off from the ledger still answers queries after a recovery. A recovered node waits if none of its first 16 parties can pay the fee. | By reading |
| A node's folder that is deleted whole is named by `status --all`, and does not fail it. | Seen |
| In the console, a duplicate reference is refused only when the other end approves. | Seen |
| In one run of the full market on one machine, opens, marks and the book were slower in 0.9.0 than in 0.8.0. | [Measured once](cost-of-0.9.0.md) |
| A copy that is started by hand on an empty `data`, without `restore`, leaves no mark on the ledger. A restore that overtakes another's mark on its way may report `superseded`. | By reading |
| A restored copy that is held back may wait until it is restarted, if the old copy restarts and dies before it is heard. A node whose volume is emptied under it may write files there that make `restore` refuse. | By reading |
| An old backup that lacks the key of the party that bears a recovery's mark may not see that mark. A wrong clock on a restoring machine may defeat the fix of [steward-2](bugs/steward-2.md). | By reading |
| A running node that has lost a key for good cannot be backed up, even after its name has left `parties.txt`. | Seen once |
| Of some 3,100 requests under kills and restores, 17 that were paid had no `approved` line in the audit trail. That fits the half second that a crash may lose. | Seen, and not traced |
| The command line's download of a statement still waits out a frozen copy. An unfinished request to the probe port keeps its connection. | By reading |
| A price that the node adds for a running month passes no check for jumps, and `post-curve` does not print it. | By reading |
| A slip that is dated yesterday, and corrected under today's date within four hours, escapes the check of [margin-3](bugs/margin-3.md). A refusal shows three doubts, so `--confirm` can accept a fourth unseen. | By reading |
| A restored copy that lacks a key replaces the old one if it boots while that one is down. After a recovery by 0.9.0, [restorer-1](bugs/restorer-1.md) can still happen. | [By reading](who-may-sign.md) |
| After a power cut, one-core nodes of the full market served again after 21 to 53 s, or 27 to 44 s in a later run, against 20 to 31 s in 0.9.0's run on other machines. | [Seen in two runs](exit-on-small-machines.md#where-the-time-goes). [On one machine](node-restarts.md) the releases took as long. |
| A node that needs over a window for an exit still makes itself more work. Closes and renewals through a slow hub need two or three times their mail, and margin steps probably do too. | [In the simulator](no-wait-makes-work.md) |
| After a verdict that is six hours late, a removal that is lost twice at a neighbour that stays late gets no third try before their channel is claimed. | By reading |
| The console's check for a twin skips contracts' payments and portfolio trades. | By reading |
| A hub that answers pings and does not hand off can still make an end that wakes in the last minute miss a deadline. | [By reading](bugs/laggard-2.md) |
| Protective commands count in the share of all tokens, so one token with a large book may crowd out others' ordinary commands. | By reading |
| While the ledger makes no blocks, `keeper_change` stays, and its words blame the keepers. | Seen |
| A standby closes a keeper's connection after a reply that took over 10 s. A start refuses a full copy once its keepers agree, even if it lacks a recovery's mark. | By reading |
| An emptied founder with a stale config may give a replaced replica its seat back, after the runbook's copy of `data`. | By reading |
| An end that asks for something after a restart may book a step on a later day than its proposer. | By reading |
| A command that a takeover cancels exits with 4, and may ask "is it http?". `contract withdraw` ignores `--ask` if it finds no contract. | Seen; by reading |
| After nine power cuts in a row of one node, its peer's marks were done at their usual rate only 15 to 25 s after it was ready. | Seen, and not traced |
| A settlement and a move of one contract send each other to the back of the queue for credit. On a fast clock, an end that is behind with its own work can miss a mandated lease's deadline. | By reading |
| A drill's audit once found a missed deadline (dark-1). It has no excuse for a path on which nobody ran, and is probably wrong there. The run's record is lost. | By reading |
| A second margin step out of an unjudged pot waits for the pot's verdict, which is most of a drill's call (pots-1). With 51 pots it took 7 blocks. The 70 s of one drill did not repeat. | Seen |
| A refusal that a party saves for a request's bad `wait_ms` does not look for a mark under that id, so a good twin that leaves at the same moment might happen and be told `FAILED`. | By reading. It did not show in 8,219 pairs. |
| A hub that answers asks and withholds closes on many paths may still keep most of an end's places. | [By reading](bugs/notary-2.md) |
| Netty logged a leaked read buffer in two runs of the API's tests. | Seen, and not traced |
| Once a close has left its end's line, an end that then dies may keep an overloaded hub's places for four minutes. | By reading |
| The console shows a repeated approval as done even if its payment has failed, since only the first result says so. | By reading |
| An update under a mark's id that names no contract is `FAILED` as invalid, though that mark was done. | Seen |
| While the ledger makes no blocks, `token revoke` exits with 3 and the token's offers are still out. Its repeat says `NOT_FOUND`, and never confirms. | Seen once |
| A hub that is only paused counts as dead after eight blocks, so a burst of closes may reach it unpaced. A stuck try holds a contract's place at a hub against its next one. | By reading |
| On 32 cores `margin-day.toml` refuses half of its 3,000 trades a second, since the traders' four party threads are full while half the machine idles. Shorter runs failed 43%, against 35% in 0.9.0. | [One run of each](full-size-runs-of-0.10.0.md) |
| Several tests on networks open contracts for March 2027. No open is compared with today's date, so they should go on passing. The tests of files pass 500 days later. | By reading |

## Checks that are not built or run

- The full form of `RollingUpgradeTest` fails its limit of 10 s, on ends that restart with no standby. No command fails, and its audit is clean.
- `peak.toml` was not run on 0.10.0, though its market was, on 115 machines.
- Five replicas have not been tried with 30,000 clients.
- The simulator's random schedules have no proposals. Its `FundsAudit` lets a hub put back nothing, and all its parties list one node.
- The drill's portfolios never mature, reach a limit or cheat, and a portfolio's thaw has no test through the API.
- Nothing tests trading on a folder of 0.7.0 under its own edition, or a real hub that starts minutes behind with its mail.
- Outside `unaided.toml`, a drill's count of answered stale claims includes the cheats' own answers.
- [The simulator of real processes](simulated-processes.md) takes about a minute a seed. It has no model of CPU cost or full disks, and its workloads have no tokens or notices.
- The container's image has not been built, and its example has not run on Kubernetes.
- The dashboard's queries were run in Prometheus, but it has not been loaded into Grafana.
- Random faults for changes of replicas, relays, restores and upgrades in the promise check.
- A stale claim at the end of `RandomProceduresTest`, which checks only that each keeper has caught up.
- The drill's audit excuses a lost close by its own record of outages, and not by what keepers held.
- The promise check excuses hubs' extensions after a settlement for as long as faults follow each other.
- `PromisesOnNetworkTest` is not deterministic. Seventeen runs on a busy machine showed three false alarms of its judge, so more may be left.
- The promise check's `CostRises` excuses `STALE` after any larger request, even the asker's own.
- A second reader for the tests that the fixes of porter-1 and of outcomes changed.
- A tester for `replica admit` and `remove` behind routers.
