# margin-4: a month that curves left out drew no margin

**Found by** a model that tested real processes. Daily curves began with next month, while the index rose by $650 a day. The buyer's book showed $780,000 and the portfolio's value $0. When the month
matured, the close-out paid only the stake of $600,000.

**Cause.** A portfolio keeps a month's last curve price until the month matures, whatever values are posted.

**Fix.** The publisher's node posts such a month with each later day's curve of its index, at the average that its values give. It uses only values that count, and [none that has been corrected](appraiser-1.md).
That mends signed portfolios too, with no new rule. [The decision](../left-out-months.md) has the other options.

**Cost.** One more fixing for an index each day. The price lags the index by a day if values and curves are posted together.

**Test.** `CurvePostsTest.aMonthThatHasBegunFollowsTheValuesThatCountThoughCurvesLeaveItOut`.
