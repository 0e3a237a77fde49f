# A far mark needed no yes, and then turned the other guards off

**Found by** a model that tested 0.7.0.

**How it showed.** With the index at $2,000, `bulk approve` took a mark at $20,100, and then a settlement at that price. It cost $60,000.

**Cause.** The command line had its own test, for settlements and unwinds alone. The range that it used reached a fifth beyond any mark.

**Fix.** [The node weighs every kind of deal](../one-market.md), and no mark counts. Both ends need a yes, also for `contract approve --ask`.

**Tests.** `MarketAndTimingTest.everyKindOfDealIsWeighedAlikeWhateverTheMark`, and `OnANetworkTest.aFarOpenOrMarkNeedsAYesAtBothEndsAndMovesNoGuard`.

**Cost.** A command makes one more call for each 1,000 rows. A month that really trades over a fifth from the index needs `--confirm` every time.

Two older scripts, for [desk-5](desk-5.md) and [desk-6](desk-6.md), settle near the traded price while the index is half as high again. They now stop at that question.
Copies that differ only by `--confirm` hold, with and without their triggers.
