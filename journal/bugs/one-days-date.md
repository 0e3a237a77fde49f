# A file of one day, dated 27-Jan-08, was read as 2008

**Found by** a model, in a dry run of `fixings post`. Another showed it on real processes, as plumb-3.

**How it showed.** The values for 8 January 2027 would have been posted for 27 January 2008, with no doubt. A blotter's `trade_time` was read in the same way.

**Cause.** The reader notices a year that comes first by how close together a column's dates lie. One date gives no such sign, so its day was taken to come
first.

**Fix.** Such a date is ambiguous if its other reading is one of the last 31 days, or tomorrow. A file of fixings then needs `--date-order`, and a blotter keeps
the cell as it was written. A recent date with its day first is never refused, since its other reading is the same date or in another year.

Refusing every such date would stop the daily file that a spreadsheet saves. A doubt at the node about old dates would stop programs that post an index's
history. Neither was built.

**Test.** `FailClosedTest.oneDaysDateIsAmbiguousIfItWouldBeRecentWithItsYearFirst`. On real processes, that file was posted for 2008 before the fix, and
refused after it.

**Cost.** Whether such a file is refused now depends on the clock. A file of one day that has its year first, and is over 31 days old, is still read with its
day first, as the manual says.
