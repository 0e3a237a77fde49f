# broker-4: any price passed as near the market if its loser had no collateral

**Found by** a model that tested [the one judge of prices](../one-market.md) on real processes. It found no way to a loss.

**How it showed.** With the index at $2,000, an open at $200 with no collateral from the seller needed no yes, and trust took it.

**Cause.** The gain was weighed after its cap by collateral, and so was 0 at both edges of the band.

**Fix.** `OpenDoubts` also weighs the price with no cap. Trust goes by the same list, so in this case its band is the fifth that people have.

**Test.** `MarketAndTimingTest.aFarPriceIsDoubtedThoughItsLoserHasNoCollateral`.

**Cost.** None.
