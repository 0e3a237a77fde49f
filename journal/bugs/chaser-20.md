# chaser-20: another index's curve closed a portfolio out at known prices

**Found by** a model that tested real processes. A seller did not meet a call. A curve of P5TC alone then closed its C5TC out at the prices that had made the call, which gave it a free option.

**Cause.** The close-out took the publisher's first seal after the 16 hours, whatever that curve had.

**Fix.** In [`portfolio.2`](../portfolio-2.md) the close-out waits until each index with open lots has been posted anew, for at most eight days.

**Cost.** With a weekly index a close-out takes up to a week longer, in which prices can move past the margin.

**Left.** A signed `portfolio.1` keeps its rule, since signed contracts must pay as they did. `PortfolioRulesTest` has an expected failure for that. Another index's seals still keep a portfolio open for trades, at a margin that goes by its own index's last prices.

**Tests.** `PortfolioRulesTest.theSecondVersionClosesOutOnlyAtACurveThatHasItsIndex` and `itWaitsEightDaysForThatCurve`, and the simulator's model with the mutation `portfolio-5-any-curve`.
