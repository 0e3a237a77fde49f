# second-4: dropping a heading's brackets dropped its meaning

**Found by** a model that tried to break the fixes for 0.6.0 on real processes.

**How it showed.** `Trade (Status)` and `Price (Currency)` were no longer read, so a cancelled trade and one in euros opened. `Status (Invoice)`
cancelled a live one, and a line `Grand Total` stopped its file. 0.5.0 read all of these rightly.

**Cause.** [deal-4](deal-4.md)'s fix dropped whatever was in brackets, and took any line of totals with a 1 under `cancelled` for a cancellation.

**Fix.** Only a unit or a list of choices is dropped. A line that looks like totals cancels only a trade that the file or the blotter has. A few more
headings and phrases count as unsure.

**Test.** `BlotterImportTest.whatAHeadingHasInBracketsCanBeItsMeaning`. It failed with the fix undone.

**Cost.** None.

**Wrong guesses.** I saw the risk in `Status (Payment)`, and judged it rare.
