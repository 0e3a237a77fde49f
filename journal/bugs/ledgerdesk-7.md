# One day's fixings with the year first were posted for another date

**Found by** a model, by reading.

**How it showed.** On 9 January 2027, a file of `25-Dec-26` was read as 25 December 2026, though its writer meant 26 December 2025.

**Cause.** Such dates had their days first if only that made them all recent. That is good evidence from two dates, and none from one.

**Fix.** The rule needs two different dates. One date alone is refused as ambiguous.

**Not chosen.** Keeping the guess for the last few days, or where the other reading is years old. A script that posts years of old daily files would
still get one of them through.

**Test.** `FailClosedTest.oneDaysDateIsNotTakenForARecentOneThatItMayNotBe` failed before the fix. Two older assertions required the guess, and were
changed: one in that class, and a date in `SheetTest.spreadsheetsReadLikeCleanFiles`.

**Cost.** A daily script that posts one day as `24-Mar-30` must now give `--date-order day-first`, or a layout that has it.
