# known9-11: `portfolio open` stated twice the move that can bring a call

**Found by** a model that read the code. The command said that a move of about 8.3% may close the portfolio out, where a little over 4% could.

**Cause.** `PortfolioMapping` had its own formula, which took each end to be at its target. A margin step waits until an end is a sixth off.

**Fix.** `PortfolioDrafts` works the figure out from the constant by which it finds a step due. On the usual terms it is 4.1%. A running portfolio has its own figure; see [margin-5](margin-5.md).

**Cost.** None.

**Tests.** `PortfolioRulesTest.whileNoStepIsDueNoCallIsNearerThanTheTermsSay`.
