# notary-2: a hub that had lost its keepers had settlements refused on healthy paths too

**Found by** two models at once, on real processes. It was never released. The second named it teller-22.

**How it showed.** A hub ran, but could not reach its keepers. A desk settled 100 forwards through it, and 20 with the same counterparty through another hub. After three minutes 60 of the first and all 20 were refused.

**Cause.** The hub still granted credit, so it counted as neither dead nor late. No close through it ended. Those closes kept the other end's four places, and the healthy ones queued behind them.

**Fix.** Paths take turns for places, so the stuck one holds up others once, for about 20 s, whatever stopped it. A close that waits at an overloaded hub gives the end's place back, where it had kept that for four minutes. A hub that cannot save answers no ask, so it is found dead. The finder's script now
settles the 20 in 27 s and the 100 in 60 s, on two busy cores.

| option | why not |
|---|---|
| Only silence the hub that cannot save | It leaves every other way in which a hub answers and closes nothing. |
| Give the end's place back once that end has signed | The stuck closes would take all places of their first hub, which a desk's healthy paths usually share. |
| A line for each end and path | An end that is off could take all of a hub's places over two paths, as in [laggard-1](laggard-1.md). |

**Tests.** `LatePeersTest.closesThatNeverEndHoldUpThoseOfAnotherPathOnlyOnce` and `UnsavedWaitsTest.aHubThatCannotSaveHoldsUpSettlementsNoLongerThanADeadOne`.
