# upgrade-2: a portfolio was closed out with no event

**Found by** the simulator, at seed 3913, as `CALLS_ACT`. An end was told of a margin call at block 55. A trade that had been signed earlier then came
to stand, and under it the portfolio had been closed out at block 53. The payout was right, but the event `CLOSED_OUT` never came.

**Cause.** An end tells each stage of a call once, by keeping the height up to which it has told them. A late version can date the close-out before
that height.

**Fix.** A close-out counts as later than any call, so it is always told, and still only once.

**Test.** `SchedulesTest.aCloseOutIsToldThoughALaterCallWas` is the seed that failed. It was not tried on real processes.

**Cost.** The event `CLOSING` was still left out in this case, until [office-15](office-15.md) was fixed.
