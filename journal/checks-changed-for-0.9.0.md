# A second reading of the checks that 0.9.0 changed

A fault test, audit or judge may be changed only if one who did not write the change reads it. Models did that for 0.9.0, and no person did. One model read
the rows down to the number of tests at once. Another had read the rest earlier, and made four checks strict again. The verdicts come from reading the diffs.
The first model ran no check against a broken product.

## To make strict again

- **`ReplyAudit`** takes any `TOO_OLD` for a signature on an issuer's order as true. It should require that the signer missed a block.
- **`payout_in_doubt`** is tested only where it is true, so a node that always set it would pass. `EmptyChannelTest` should require it to be false where the record can tell.
- **One gap that remains has no test that is expected to fail.** A change that [admits and removes at once](bugs/a-dead-candidate.md#removing-several) can still wait for a dead candidate.
- **`KeptMachineTest`** is the only test that a row with no price waits after a rise, and it now shows that only if the rise wins a race. A test of
  `RowQuotes.pricedLate` should fix the order.

## Verdicts

| check | change | verdict |
|---|---|---|
| `RecoverTest` | No retry with a newer code. A new case has a plan that is 61 minutes old. | Stricter. The expected failure stays for a newer plan. |
| `ServeLinesTest`, `TwoCopiesTest` | The expected failure at a keeper gives way to a passing test at the standby that signs. | Weaker, with a reason that covered only a standby. [A restored folder](bugs/tally-3.md) now has its test too. |
| `Rig.recover` | It puts the operator's old token back as the new one. | As strict for money and saves. No run of the rig meets a changed token, which `RecoverTest` and `StoppedTokensTest` cover. |
| `StoppedTokensTest` | The older log now comes with the steps of `recover`, and the test passes. | As strict. `RecoverTest` shows that the real command takes those steps. |
| `BackupTest`, `TwoCopiesTest` | A restore must make a new token, and the old one must be refused. | Stricter. What the old test required is no longer the design. |
| `StolenKeyTest` | Deleted. | Weaker, with a sound reason: no thief is sent a call to answer. Only the design ensures that, and no test has false replies. |
| `BehindRoutersTest` | Six tests of a replica that cannot be dialled give way to two in which it counts as down. | Weaker on progress, with a sound reason: [that promise is withdrawn](bugs/limit-2.md#removing-the-feature). Stricter on safety, and its 10 s outlast the old waits of 3 and 6 s. |
| `OneKeyTest` | The thief calls from the replica's own host. The test of a replica at an unlisted host is deleted. | Stricter for the thief. The deletion has the same sound reason. |
| `BlockProducerTest` | It reads at the third replica, and not at the leader that nobody can dial. | Weaker, with the same sound reason. The transfer must still get in. |
| `FaultsInAChangeTest`, five to three | The expected failure is now a passing row. | Stricter, though the removal now goes one at a time. See above for what is left. |
| `FaultsInAChangeTest`, a second majority | It admits a newcomer, and lets calls for terms through until the change begins. | As strict: two still leave in one step. Its author reports that it fails with `Endorsement` off. |
| `LogGroup.change` | It accepts the wanted seats at any later version. | Slightly weaker, with a sound reason: a removal takes several versions. It would miss a needless one. |
| `KeptFoldersTest`, `ReusedIdsTest` | The repeat of one of an old release's first marks expects `TOO_OLD`. | Weaker, with a sound reason: [the record names no contract](bugs/file-4.md). The answers are still exact, and a false `DONE` now fails. |
| `LateOutcomesTest` | An expected failure is deleted. | As strict. It asked for the opposite of `aStepThatItsContractRemembersKeepsItsOutcomeAfterItsRecordHasExpired`. |
| `JointVersionsTest` | An expected failure for `DONE` gives way to `PENDING`, and then `DONE` once the other end is back. | Weaker, with a sound reason: nothing shows the acceptance until then. |
| `EmptyChannelTest` | An expected failure for a payout of 0 gives way to a payout in doubt. | Weaker, with a sound reason: the record cannot tell. The new flag is only half tested, as above. |
| `ReplyAudit` | A `TOO_OLD` signature counts as using a number. | Weaker than its reason needs. The count is still exact, but the excuse has no condition. |
| `ThawTest` | Settling alone must be pending while a thaw can land, and then done. | Stricter. |
| `StaleCloseSummaryTest` | The wealth must be right without taking off what is in doubt. | Stricter. |
| `Renewals`, `CostRises`, `UnshownVersions`, `Inspection` | They check hubs' and ends' renewals too, and their excuses have more conditions. | Stricter. |
| `WakingEndTest` | An expected failure with lost mail gives way to three tests with unread mail. | Weaker, with a sound reason: no end can tell lost mail from a hub that will not pay. The new tests bound the added wait on both sides. |
| The drill's `Ticket` and `Pipe` | A perishable first try that is refused with `retry_after_ms` ends as failed. A repeat waits that long. | As strict for the audit, which takes it as never done. An overloaded node gets fewer repeats, so its figures do not compare with 0.8.0's. |
| `DeadHubTest`, `BlackHoleTest` | Opens that must go round a hub name a limit. | As strict. A new case has the open that names none. |
| `OtherPathsTest` | Both hubs cost the same. | As strict. A new case has the dearer path. |
| `HubPriceTest` | Two tests that required [a dearer detour](bugs/firm-4.md) now forbid it. | Stricter. |
| `TrustLimitsTest`, `MaturityTest`, `OnANetworkTest` | They post a value first, approve by hand, or trust any price. | As strict. The postings keep each refusal from passing for the new reason, and the lower limit leaves the same room. |
| `KeptMachineTest` | A kept row must wait after a hub's rise, and open with `--accept-rate`. | As strict. It now checks the import too, and kept rows of 0.4.0 and 0.8.0 still open unaided. |
| `KeptMachineTest`, the publisher | It makes a transfer after the upgrade, and the seller must see the value's unit. | Stricter, and the open must still succeed. It no longer meets a posting that races the upgrade, which then has no unit. |
| `KeptMachineTest`, the kept row again | The row may wait, or have opened at the price from before the rise. | Weaker, with a sound reason: either order is right. A row that opens at the higher price still fails, but only in a run where the rise comes first. See above. |
| `OneJvmNetwork` | Its replicas take a clock that a test can move. | As strict. The lag is 0 unless a test sets it. |
| `SchedulesTest` | Six seeds are no longer expected to fail. | Stricter. Five run under every edition, and 7263069 only under the latest, as before. |
| The ledger's `FaultsTest` | Its follower must be current [before the first fault](bugs/a-late-first-snapshot.md). | As strict in what it requires, and the count needs that wait. It no longer meets, by chance, a freeze before a follower's first snapshot. The cause was inferred from logs. |
| `LeaseWorkTest.aClose` | A close may write 24,500 bytes, where it was 24,400. | Weaker by 0.4%, with a sound reason: each end's last event now has the contract's earlier state. The counts of writes are still exact. |
| `UnboundCallsTest`, `sim/world-mutations.toml` | `JvmMetrics` is excused, and the mutation `keeper-confirms-unsynced` is dropped. | The excuse is sound. Both files are new in 0.9.0, and the dropped mutation [is back](simulated-processes.md). |
| [The number of tests at once](bugs/a-herd-of-starts.md) | 16 tests of whole machines on 32 cores, where there were 48, and the linter after them. | As strict in every limit and workload. The suite gives less chance load, which no test asked for. A failure of the linter still fails the run. |
| The simulator's `InterestAudit` and `Audit` | They end at `stoppedAt`. | As strict: `InterestLimits` checks that height by itself. |
| The drill's `LeaseBook` | It ends at `stoppedAt`. | Was weaker, since it trusted the height. Now only a stop that a block explains counts. |
| `OptionAudit` | It excuses full blocks, as the manual allows. | Was too wide, since refused hand-offs counted. Now only queued ones do. |
| `PromisedHeights` | It has a bound, and excuses full blocks. | The bound is stricter. The excuse was too wide, and now needs a payout that is queued, and queued again within a window of expiry. Its reader also let a hub promise 48 hours for a lease whose pot has gone back, which loosens a bound that 0.8.0 lacked. |
| `Pauses` | A pause at a close lasts seven windows. | Was weaker, since short ones were gone. A quarter of the schedules have them again. |
| `Exits.checkRepaid` | It has a new excuse. | Weaker, with a sound reason: only for a stub with a term signed ahead, and only until a window after its verdict. |
| `SignatureCostTest`, `LeaseWorkTest`, `EarlyMailTest` | New counts. | As strict: they are exact, and follow the design. |
| The drill's `Ticket`, for marks | A mark that is refused as `OVERLOADED` is not repeated. | Stricter for `failed`. It offers less load than a client that repeats. |
| `ServingTest` | It follows the new feed of windows. | As strict for what is left out. `WindowFeedTest` and `DrillTest` show that windows arrive. |
| The browser check, `OnANetworkTest` | New steps. | Stricter. |
| `StagedClaims` | A switch to stage stale claims. | Not taken, since it could silently drop a defence. [Two targets for faults](unaided-defence.md) replace it. |

## The last changes

A third model read what changed from commit d8993161 to 270c95af, apart from new files. It too read diffs, and ran none of these checks.

| check | change | verdict |
|---|---|---|
| `UpgradeTest`, a keeper that is left behind | The test that the rules stay is deleted. | Was weaker, since only the full `RollingUpgradeTest` checked the refusal. Now every run of it does. |
| `UpgradeTest`, the hold, and `AttendanceTest` | One test of an absent member remains. The tests of a majority of keepers, and of naming each member, are deleted. | Was weaker. Nothing tested that a node which counts as back has found its keepers, and reading showed that one with a standby counted too soon. That is fixed, and `UpgradeTest` has the ledger's side of it. Naming is gone from the product. A stranger that follows must still lift nothing. The height is now watched until the census settles, where it was for 12 s. |
| `KeptMachineOf07Test` | Machines of 0.7.0 are finalised at their start. That of 0.8.0 needs no command. | Weaker, with a sound reason: a ledger with a member away cannot go on otherwise. No folder of 0.7.0 now trades under its own edition. The command's refusal has since got its test there. Stricter for 0.8.0. |
| `UpgradeCheck` | From 0.7.0 or earlier it finalises at the restart. Its audit is now `Books`. | Weaker, with the same reason: no dispute crosses the restart under the old edition. Every assertion of the audit is kept, and `KeptMachineTest` still sees a new forward refused. |
| `RollingUpgradeTest` | An open may run out of time if one of its ends restarted meanwhile. | Not taken. The usual run would no longer have required that no request fails, so the change was reverted. |
| `TestNetwork.goOnWithoutKeepers`, `ArchivingReplicas` | The hold is lifted by finalising. | As strict for the forked replica and the postings, whose assertions are the same. |
| `LedgerProbe`, `Machines`, `Trading`, `Desk` | The probe prints only channels and leases. The rest serves a second test. | As strict. The old plan and its limits are the same. |
| `SchedulesTest`, `OutcomesTest`, `MoneyReportsTest` | Kept seeds run with no portfolios. | As strict, since that is the workload that they had. Nothing shows that each still meets its old bug, now that an open saves less often. |
| `Plan`, `Schedule`, `Workload`, `Cheats`, `Situation`, `Check` | About a third of the seeds also have portfolios, with six more checks and seven more situations. | Stricter. No old check or situation is gone. |
| `Audit.fairGains`, `OptionAudit`, `Squeezes`, `DealAudit` | Each has a case for a portfolio. | As strict for other contracts. For a portfolio the first two take its payments and its maturity from the product's own state and rules, so they are not independent there. |
| `PromisedHeights` | A first promise may pass its bound by as much as the latest block cut from the lease's window. | Weaker, with a sound reason: the party cannot have read that block. Its next promise must keep the bound. |
| `ScriptedHost`, `SweepsTest` | They follow second approvals, and have no guard. | As strict. |
| `EarlyMailTest` | The offer must reach Bob and another hub must save it, where Bob had to save it. | As strict. The stalled party must still have saved nothing, and the fault and the audit are the same. A new case has Bob save within a block. |
| `LeaseWorkTest`, `FarApart` | An open has 55 writes for 56. Saves, messages and a mark's flushes are now counted. | Stricter. |
| `ExitWorkTest` | After a full block, a few removals must all wait, and many must not. It was half of the channels. | As strict: the counts are exact, and all must still be repaid by the next block. The case that waits has a fifth of the leases. |
| `LateFirstStartTest` | A joined node's late start must be refused. | Stricter. |
| `Votes`, `Program`, `Rocks` | A keeper must start with all that it confirmed, and its disk stops 100 ms before its power. A flipped bit excuses it. | Stricter. The excuse covers only that keeper's earlier votes. Histories have changed, and the mutation `keeper-follows-everything` was not sought again. |
| `sim/mutations.toml`, `sim/mutate`, `Simulate` | Patterns follow the code, and two mutations also disable the shelf of repaid leases. | As strict. None is dropped, and each names the same test. |
| `WindowFeedTest`, `WatchtowerTest`, `ExitFeed` | They use alarms for statuses. | As strict in order and in time. `WindowFeedTest` makes what it expects with `Alarm.of`, so it would miss a mistake there. |
| `HandshakesTest`, `StrangersTest`, `FrameReaderTest`, `ConnectionTest` | They use the new greeting. | As strict. `GreetingTest` has its bytes. |
| `KeptDirectoryTest`, `StalledFollowerTest`, `WriteBehindStoreTest`, `AotCacheTest` | They follow new frames or signatures. | As strict. Every byte is still counted. |
| `StoredStateTest`, `RecordCodecs`, `LeftOutAmountsTest` | Their lists have deltas and a portfolio's fields. | As strict for what they had. The simulator saves no deltas, so only `DeltasTest` and runs of real processes meet them. |
| `HeadStartTest` | Deleted with its class. | Nothing is left for it to test. |
| The drill's `Bulk` and `Spread` | Opens pass a full lane, and the largest machines go to the busiest nodes. | The audit is the same. Times compare only between runs of one drill. |
| The browser check, `ReleaseArchiveTest`, `CurvesOnNetworkTest` | New steps. | Stricter. |

## The closing round

A fourth model read what changed after commit 3069123c. It read diffs and the code around them, and ran no check and no mutation. It found no change that hides a bug of the product.

| check | change | verdict |
|---|---|---|
| `FundingSchedulesTest` | Its code stayed the same, but 80 of its 150 seeds came to have sweeps, as did the kept seeds 338 and 2906. | Was weaker, by accident. A sweep is another policy, so `FundingAudit` stopped checking that hub's caps and its share for matches. Now the test runs without sweeps. |
| `FundsAudit` | A party that has asked for a sweep may put back a part of a lone withdrawal. | Weaker than its reason needs. Such a hub can be short, but the excuse does not ask whether it was, so random schedules would miss a sweep that takes what is to be put back. One scripted test has that case. The totals are still exact. |
| `CashOut` | A lease of two cheats gets more time if its mandates last two more lease lengths, where it needed nine. | Weaker, with a sound reason: the hub may rightly lend for so long. The wait is not tied to the mandates' end, so such a lease could end some lease lengths late unseen. It must still end. |
| `PortfolioDesks` | It waits for a portfolio between two cheats, up to its long-stop. | Weaker, with a sound reason: the old wait blamed a hub that lent until maturity. A lease with an honest end has the same limit as before. |
| `Chain`, a thaw's floor | It is noted also when a notice acts in the same block. | As strict. The old audit missed a version that both ends had agreed to. |
| `Chain`, the ration | Lone withdrawals count. | As strict. The ledger does ration them, so the old count was wrong. |
| `EarlySignatures` | A replaced copy may show what was saved when its successor started. | As strict. That signature was saved before it was shown, and a copy with no successor has no such excuse. |
| `FundingAudit` | It also judges a deposit whose sending is lost. | Stricter, and it now weighs the deposit against the funds at its signing. |
| `Audit`, `ReplyAudit`, `Treasuries` | Sweeps count as money given and as transfers made. | As strict. Both figures come from the ledger, and are exact. |
| `SchedulesTest` | It runs up to 5,000 seeds until every situation has come up. | Stricter on promises. A situation could become five times rarer unseen. |
| `StoredStateTest` | A scripted scene makes a warning's record. | As strict. Every kind of record is still required. |
| `SlowHubTest` | An open may cost 1.75 offers, and as many sets of signatures, where it was 1.5. | Weaker: a limit was raised after a failure, in a test that is new in this round. The excess is real, since the first wave is still repeated. Its author reports over 2 without the rule, and a case of one open still requires exactly 1. |
| `sim/mutations.toml`, `sim/quorum-mutations.toml` | Patterns follow the code. `p9-stale-outcome` and `fast-r3-active` name new tests. | As strict. None is dropped, five are new, and the old tests remain. `p9-stale-outcome` now rests on a script, and not on random schedules. |
| `SecondApprovalOnNetworkTest`, the operator alone | The blotter must lack the refused row, where it had to be empty. | As strict. The upload has only that row, and a new test leaves others on the same network. |
| `FailClosedTest`, `SheetTest` | A single date such as `08-Jan-27` is refused. | Stricter. The old test required a guess. |
| `AdmissionTest`, `SwampedKeepersTest`, `PostingPagesTest`, `MaturityTest`, `RecoverTest` | Their fixtures serve new cases. | As strict. The old assertions are the same, and the expected failure in `RecoverTest` stays. |
| The drill's audit | Portfolios skip the checks of marks, positions, stakes and left leases, and have `PortfolioCheck` for them. | As strict for other contracts. A portfolio gets no further update after the faults, and a payment passes if any curve and trade in order explain it. |
| `RollingUpgradeTest` | It judges failures and pauses after the audit, and not before. | As strict. It takes both at the same point as before, and the limit is still 10 s, which [the full test fails](rolling-upgrades.md#the-full-test). |
| `UpgradeCheck`, `Machines`, `Desk` | From 0.8.0 the hub has a standby, and switches over. An option leaves two machines on 0.8.0 for a while. | As strict. The usual plan and the audit are the same, and only that option has longer leases. A hub with no standby is left to the second hub. |
| `KeptMachineOf07Test`, `ReleaseArchiveTest`, `RocksCacheTest` | New steps and cases. | Stricter. |
