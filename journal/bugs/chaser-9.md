# chaser-9: after a publisher's silence of 30 days, a call could not be met

**Found by** a model that tested real processes. With no curve for 30 days the portfolio was called. No step could be signed at so old a curve, and the first new one closed it out, though neither end was short.

**Cause.** The call came by the clock, but only a curve lets the ends meet one.

**Fix.** In [`portfolio.2`](../portfolio-2.md) every call is made by a curve that counts. So the ends always have 16 hours, and a curve to sign at.

**Left.** A signed `portfolio.1` keeps its rule, since signed contracts must pay as they did. `PortfolioRulesTest` has an expected failure for that.

**Tests.** `PortfolioRulesTest.theSecondVersionCallsAnOldStateOnlyAtACurve` and `PortfoliosTest.aSilentPublishersFirstCurveMakesACallThatIsMet`.
