# brink-8: sixteen waiting trades keep the margin step from being asked

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** No step was asked for, nothing said why, and the portfolio was closed out.

**Cause.** The step shares an end's sixteen places for asks with its trades.

**Fix.** Each protective step has a place beside the sixteen, at both ends. It also ends the newest trade that waits, so that a second end on 0.9.0 has room for it. `MARGIN_CALL` no longer takes a trade for a step, and the second end's `blocked` says why it refused one. [The design](../protective-work.md) has the options.

**Test.** `KeptOutStepsTest.andBesideSixteen`, `alsoIfTheOtherEndHasNoPlaceMoreThanSixteen` and `aContractLeavesAHubThatDeclinesBesideSixteenTrades`; `StripsTest.aMonthIsFreedThoughEveryPlaceForAnAskIsTaken`; `StuckStepsTest.aTradeThatWaitsIsNotCalledAStep`.
