# Trust opened a month whose price was known

**Found by** a model that tested 0.7.0.

**How it showed.** December was posted at $2,000, with holidays from the 25th. Trust sold it at $1,810 and lost $95,000.

**Cause.** `Pricing.isOver` asked whether the latest date with a value had reached the last pricing date, and a holiday has no value.

**Fix.** A month is over once each of its dates is passed or is a holiday. A person is now asked about such an open too, by [the same rule](../one-market.md).

**Test.** `MarketAndTimingTest.aMonthThatEndsInHolidaysIsOverOnceEachIsPosted`.

**Cost.** None. Trust still allows its whole band on a month with one date left, within its limit.
