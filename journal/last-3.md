# last-3: an expired duplicate stands for a row that has been cancelled (open)

**Found by** a model that tried to break this round's last fixes on real processes.

**How it showed.** 0.5.0 had left an expired row under one Unicode form of an id, and a live one under the other. After the upgrade the live one was
cancelled. The unchanged daily file then counted as an amendment, and the trade opened.

**Cause.** The fix of [recheck-2](recheck-2.md) put any row that was not cancelled before one that was.

**Fix.** None yet. Cancelling a row should cancel every spelling of its id.

**Test.** `BlotterPassTest.anExpiredDuplicateDoesNotStandForARowThatWasCancelled`, which is expected to fail.

**Cost.** None.

**Wrong guesses.** Ranking an expired row level with a cancelled one made the script hold. Another model then showed the mirror case (t9-1): a kept
row that expires beside a later cancelled duplicate opens again from the daily file. The two have the same saved states, so no ranking serves both,
and that change was taken back.
