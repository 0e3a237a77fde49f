# client-14: a blotter row escaped the count for interest

Found by a model that tested that part of 0.5.0.

**How it showed.** An open of one cent against $15 million was forbidden to a token, and the same trade then opened from a blotter row that counted
for one cent.

**Cause.** An import added up only this desk's collateral.

**Fix.** A buyer's row also counts the interest on both ends' collateral until the latest maturity, at the most that the party's policy lets the hubs
charge, as an open with no price does.

**Test.** `TokenCountOnNetworkTest.aBuyersRowCountsForItsInterest`.

**Cost.** Buyers' rows use more of a limit, and a trading token's import waits for one more save.
