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

**Later.** Two more checks asked for more than is promised. Seed 7221995, which looked like a third, was [a real fault](stacked-waits.md).

| seed | what its trace shows | the check now |
|---|---|---|
| 7218349 | A hub's payout missed its promised height. Every block was full from the time that it was sent. | A payout that was sent before that height gets one block for each full block. The height itself is held to a bound that the node does not supply. |
| 7261395 | A stub of 25 cents waited for its verdict, as rule 4 says, while cheats used up the ration of claims. | The stakes are due as before. A stub may stay until a window after the verdict, if a neighbour has signed a term that it does not hold. Its claim may wait only while the ration is spent. |
