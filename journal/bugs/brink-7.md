# brink-7: a burst of settlements through a slow hub sent half of their leases to the ledger

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** About 3,450 of 6,484 leases were handed off, and hubs withdrew alone from neighbours that ran. No money was lost.

**Cause.** A settlement took no credit of its hubs, and its lease is handed off if it has not closed in four minutes. Re-routes, top-ups and the moves after unwinds took none either.
A hub that had not read a neighbour's answer took it for absent.

**Fix.** `Pacing` has every such step wait for its hubs' credit before anything is signed. A hub that is far behind takes no neighbour for absent whose node answers its asks.
[The design](../bounded-patience.md#credit-for-closes) says why closes have credit of their own.

**Cost.** A settlement through an overloaded hub can now wait three minutes and be refused. It used to be done at once.

**Tests.** In `OldMailTest`: `soDoesABurst`, `soDoesABurstOfMovesOffThatHub` and `aHubThatIsBehindWithdrawsAloneOnlyFromANeighbourThatIsAway`.
