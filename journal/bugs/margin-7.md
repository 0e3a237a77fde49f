# margin-7: a small slip in any curve went uncounted by trust

**Found by** a model that tested real processes. A curve had $22,000 for $20,200, and a trusted buyer asked to settle 500 days at $21,900. That was within the band of both the slip
and the curve that counted. Trust signed, gave up $850,000, and counted nothing against its limit of $100,000.

**Cause.** The band went by four ways to tell a month's price, and the cost by only two, which both follow the newest curve.

**Fix.** `Band.possibleGains` weighs a step by all four, and takes each month at its own worst, since a slip in one month could hide a true move in another. Trust, trading tokens and
second approvals all count that, through `StepCost`. The figure that a person is shown is still at the published price, so that it agrees with the book.

**Cost.** For four hours after a curve or a value, a fair settlement or unwind counts for the day's move if that was against the party, and trust counts that for good.

**Tests.** `SlipsTest`. Its last test inserts a slip into 500 random histories, and requires that no deal then counts for less, or passes unseen if it did not before.
