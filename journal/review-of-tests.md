# A review of the tests of 0.6.0's fixes

A model that wrote none of these tests read them, undid the fixes by hand and ran them. It found gaps in the tests, and no new bug in the product.

## Fault tests that had been changed

| test | verdict |
|---|---|
| `KeeperServerTest`, on lost tables | It is stricter. It keeps its old checks, and also counts the records as the keeper begins to count. |
| `everyKeeperIsReplacedWhileTheNodeRuns` | It was weaker in its timing. The added step let each new keeper settle before the next was replaced. It now runs both ways, and both pass. |
| `RestoreTest` | It is stricter. No case or assertion was lost. |
| `DealVerdictTest` | It is as strict. The case on trust has the same assertions, and three cases are new. |
| `UpgradeTest` | It was weaker. It had lost a replica's restart, which is back and passes. It had also lost the absent follower that is no listed node. That is an old keeper, which [read-7](bugs/read-7.md) leaves open, so the case is back as expected to fail and is a known issue. |

## The wait for an absent neighbour

Release 0.5.0 promised that a hub closes no channel when it leaves a lease, that it closes a refusing neighbour's after six hours, and that it gets its
interest. Only a closed channel pays a proxy without the neighbour, and a neighbour that is away looks just like one that refuses in silence. So no rule
keeps all three for a silent neighbour, and 0.5.0 broke the first after six hours.

The 48 hours of [hold-3](bugs/hold-3.md) do narrow the first two promises, and the verdict is that this is a cost. No money is lost and `back_by` stays true. A
neighbour that answers and refuses is still closed after six hours. The close after 48 cuts no other lease short. Never closing would keep the hub from its
interest for good.

A cheat that ignores pings also gets the 48 hours, even if it uses the channel now and then. Counting such brief visits would close the channel of an honest
node that keeps crashing, and the cheat could get the same delay by silence.

Two of those claims had no test, and now have one in `AbsentNeighbourTest`. The old case of a refusal put the neighbour's pings in by hand, so it passed with a
hub that never pinged. The other new case checks the absent end's newest lease, and failed when the wait was halved.

## Fixes undone

The named tests failed as they should for second-1 to second-8, repeat-1, repeat-4, deal-7, deal-9, ends-3, read-7, oper-3, oper-7 and oper-8. These parts
were not held by them. Each test below passes, and failed with that part undone.

| fix | what was not held | test |
|---|---|---|
| [repeat-2](bugs/repeat-2.md) | All of it. The test left out `--ask`, which made the request a guess anyway. | The same test, which now names the ask |
| [repeat-1](bugs/repeat-1.md) | `REQUEST_REUSED` for a row | `ExitCodesTest.aRowsIdThatAnotherTokenHasUsedIsNoRefusal` |
| [deal-7](bugs/deal-7.md) | An offer's own end, and its withdrawal at the month's end | `BlotterPassTest.anOfferEndsWithItsRowsMonth`, `TradeMatchingTest.anOfferThatStillStandsAsItsMonthEndsIsWithdrawn` |
| [deal-9](bugs/deal-9.md) | The ids of withdrawals, which the bug was about, and of notices | `BlotterPassTest.noClientCanUseUpTheIdOfAWithdrawalOrANotice` |
| [ends-3](bugs/ends-3.md) | A paused end that gets every block | A third case of `ReportsTest.aPotThatPaysAnAbsentEndIsBookedInTheSameBlockAsAtTheOther` |
| [oper-7](bugs/oper-7.md) | Printing `--was`, and reading it | `QuotasTest` |
| [known-12](bugs/known-12.md) | The node's passing its room to its parties | `RoomOnNetworkTest` |

The node's one line for [read-11](bugs/read-11.md) still has no test, since nothing outside the engine shows which ends share a line of credit. Without that line
each end has credit of its own, so the bug could not come back. `NodeOnNetworkTest` checks that mail in another node's name is dropped.

## Scripts that no longer give a verdict

| bug | verdict |
|---|---|
| [ops-7](bugs/ops-7.md) | `ReleaseIT` checked only that no cache is made. It now also leaves a damaged one, and checks that the JVM is not given it. |
| [record-4](bugs/record-4.md) | The test checked only a lower bound on the promise. `AbsentEndOnNetworkTest` stops the other end, and checks that the stake is paid by the first promise and that no later one is worse. It failed when the promise was counted from the present height. |
| [store-9](bugs/store-9.md) | `LostEventsTest` is as strict, since it demands `EXPIRED` of both calls. Five of its cases failed when gaps were stepped over. |

## A second review

Another model read every change to an existing test or simulator check in the later fixes.

| test | verdict |
|---|---|
| `ContractRecordsTest`, `LeaseWorkTest` | Their counts are still exact, and rose by recorded costs, such as that of [core3-3](bugs/core3-3.md). But the payment had been the only case that held an update to three saves. `LeaseWorkTest` now holds a mark to those, and to four round trips. |
| `FarApart` | It was weaker. Any confirmation in the same flush dated a step's reply before its save. Each reply now has its own time. |
| `ExitCodesTest` | It had lost the rejection that names no ask. It now runs both ways. |
| `BareParties`, `SlowNeighbourTest` | They are as strict. They count the same steps, whose replies now wait for a save, with the same limits. |
| `HubPriceTest`, `ReportsTest`, `KeeperServerTest`, `UpgradeTest`, `UntrustedKeepersTest`, `PostingsTest` | They keep every case and assertion, and have more. |
| `RequestsTest`, `StaleCloseTest`, `StaleCloseSummaryTest` | They are stricter, since a case in each is no longer expected to fail. |
| `ResultsTest`, `TradeMatchingTest` | They are as strict. Their exact values have one more column or field. |
| `Chain`, `Host`, `PartyProcess`, `Clients`, `ReplyAudit` | They follow changed calls, and no check is lost. |

No simulator check looked at the events of a contract's steps. `StepEventAudit` now demands each once and in order, and the mutation `untold-forgotten`
shows that it can fail. The edits of `ration-closes-channel`, `p11-fees` and `withdrawn-ask-signed` no longer fitted the code, and that of `p10-payments` no longer
compiled. All four are repaired and caught.
