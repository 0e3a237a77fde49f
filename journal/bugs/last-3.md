# last-3: an expired duplicate stood for a row that had been cancelled

**Found by** a model that tried to break the last fixes for 0.6.0 on real processes.

**How it showed.** 0.5.0 had left an expired row under one Unicode form of an id, and a live one under the other. After the upgrade the live one was
cancelled. The unchanged daily file then counted as an amendment, and the trade opened.

**Cause.** The fix of [recheck-2](recheck-2.md) put any row that was not cancelled before one that was. A saved row did not say whether its desk had
cancelled the trade, or only a duplicate.

**Fix.** A row that its desk cancels now records the terms that it stops ([last-4](last-4.md)). Such a row stands before every unopened spelling, and
stops their terms too.

**Test.** `BlotterPassTest.anExpiredDuplicateDoesNotStandForARowThatWasCancelled` and `aCancellationStopsTheTermsOfEverySpellingWhicheverIsTheLater`.
Both failed without the new ranking.

**Cost.** A blotter's row is in format 3.

**Wrong guesses.** Ranking an expired row level with a cancelled one made the script hold. Another model then showed the mirror case: a kept row that
expires beside a later cancelled duplicate opened again from the daily file. The two have the same saved states, so no ranking of the old rows serves
both, and that change was taken back. Both scripts hold now.
