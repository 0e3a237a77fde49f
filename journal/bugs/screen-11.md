# screen-11: a portfolio's open did not say when a curve would count

**Found by** a model that tested the console. On a new network the open was refused for four hours, with no time given.

**Cause.** The refusal gave only the rule, also for a publisher that had no curve at all.

**Fix.** It gives the time at which the newest curve will count, or says that there is none.

**Test.** `PortfolioMappingTest`.
