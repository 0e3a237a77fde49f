# payer-3: a trading token's re-route of a portfolio failed with "number out of range"

**Found by** a model that read the code, and then tried real processes. A running balance did the same. A token with `any_price` could move both.

**Cause.** The token's check of the price read any contract's terms as a forward's, also for a change of path, which has no price.

**Fix.** Only a deal in a forward that changes more than the path has its price checked.

**Test.** `PortfolioOnNetworkTest.aTradingTokenMovesAPortfolioButCannotRaiseItsHubsPrice`.
