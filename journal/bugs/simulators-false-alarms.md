# The simulators failed five runs in which nothing was wrong

**Found by** new seeds, which a model traced. Each fault was in a test, and no product code changed.

| seed | how it showed | cause | fix |
|---|---|---|---|
| 7024365 | A request for one cent had failed, and the audit said that it was paid. | The audit knew a request by its amount alone. The hub had withdrawn a cent alone, 26 blocks before the request. | A movement counts for a request only if it came after it. |
| 7024999 | A withdrawal was done, and the audit missed most of it. | The ledger paid a part, and [the close paid the rest](paid-but-failed.md). The audit did not count a close. | It counts the rest of exactly the total that the ledger was asked for, if a part was paid and the closed channel owes nothing. |
| 7074436 | The simulator ran out of memory. | A cheat garbled a proposal's slot, and the cheats' own record built a tree of that size. | That record skips such a proposal. Its victim still gets it. |
| 7105188 | An answer missed its window. | Cheats who held a whole path answered by mandates under edition 2, which has none and refused it. | The check expects no such answer to land, unless the path has an honest party. |
| 4280, of the standby's | "Needless takeover" | The scenario was to pause the standby after 2.2 s, and did so after 3.1 s, since a keeper that blocks holds up whoever runs the clock. By then the node had been silent for 3 s, so the takeover was right. | The pause and the stall before it are events of the clock. |

**Tests.** `SchedulesTest` and `SimulationTest` keep the seeds. `LoneWithdrawalsTest` plants errors just outside the audit's new allowance: a cent more, a cent
less, and a close with no part paid. The four earlier named seeds of the standby's give the same traces as before, and its seeds 0 to 11,999 pass.

`StoredStateTest` met a notice's record only by the luck of its samples, and lost it when the schedules changed. It now also reads one that a script leaves.

**Left.** Two more seeds still fail. Their traces point at the checks, which were not changed, since each would need an allowance and a second reader.

| seed | check | what its trace shows |
|---|---|---|
| 7218349 | `REPORTS_TRUE` | A hub's payout missed its promised height. Every block was full from the time that it was sent, and the promise holds only while the ledger has room. |
| 7221995 | `NO_IDLE_STAKE` | An end left a spare lease's pot uncollected. Its stake there was 0, so the pot held only the cheat's money. |
