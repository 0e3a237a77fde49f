# second-6: a trade that was cancelled, booked and cancelled again opened from its first file

**Found by** a model that tried to break the fixes for 0.6.0 on real processes.

**How it showed.** The first file counted as an amendment, and the trade opened.

**Cause.** An amendment forgot the terms that [last-4](last-4.md)'s fix records.

**Fix.** A row keeps them when it is booked again.

**Test.** `BlotterImportTest.aTradeThatIsBookedAndCancelledAgainStillStopsItsFirstTerms`. It failed with the fix undone.

**Cost.** None.

**Wrong guesses.** I had cleared the list on purpose, to keep the ranking of spellings simple. A row that was booked again should rank first anyway.
