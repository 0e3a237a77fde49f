# ends-1: with the archive lost, past days looked empty

**Found by** a model that tested that part of 0.5.0.

**How it showed.** `statement` and `profit` for a day in the lost span exited 0, with no rows and a balance of $0.00.

**Cause.** `EventRange.from` counted lost events as the next that was kept, so the end of a range moved to before the gap.

**Fix.** `from` refuses a height that lost events could be on either side of. It serves both ends of a range, and `from_height`.

**Test.** `LostEventsTest.daysThatEndInAGapAreRefused`.

**Cost.** A range that ends on the day of the last event before a gap is refused too, since the gap may begin on that day.
