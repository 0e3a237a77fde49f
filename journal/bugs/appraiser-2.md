# appraiser-2: one lot of a month that had ended held up a close-out

**Found by** a model that tested real processes. A buyer held 100 days of next month's C5TC and one day of last month's P5TC, and both indexes had daily curves. The close-out took four days in place of two,
and the stakes cut a gain of $720,000 to $603,600.

**Cause.** [The fix of chaser-20](chaser-20.md) waited for each index to be posted anew for a month with lots. No curve has a month that has ended, and a curve may drop a far one.

**Fix.** Under [`portfolio.2`](../portfolio-2.md), which no release had yet, any of the terms' months will do. `portfolio.1` is unchanged.

**Cost.** A curve of the right index that leaves out the months with lots now closes them out at their last prices, which the called end may have known. The reference has always said so. The test of chaser-20
had such a curve, and now has only the other index's.

**Left.** If an index's curves have none of the terms' months, the wait lasts until its lots mature, or for eight days.

**Tests.** `PortfolioRulesTest.aLotInAMonthThatItsIndexsCurvesHaveDroppedHoldsUpNoCloseOut`, and the simulator's model.
