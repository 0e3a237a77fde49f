# A curve's new month was not checked for a slip unless its file had the month before

A model found it on running processes, before curves were released. March stood at $22,100, and a second file added only April, at $230,000. That was sealed
with no question. A month's first curve is taken at once, so a desk's trust bought at that price, and stood to lose its $100,000 of collateral.

**Cause.** The check looked for the month before only among the prices of the same request.

**Fix.** If the request lacks that month, the last curve gives it.

**Left open.** An index's very first price has no month before it, and is not weighed against the index. A file in which every price is a thousand times too
high therefore passes on an index's first day.

**Test.** `CurvesOnNetworkTest.aBadFileOrASlipPostsNothing`.
