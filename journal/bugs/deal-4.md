# deal-4: three ways of writing a cancellation were passed over

**Found by** a model that tested the clients and connectors of 0.6.0 on real processes.

**How it showed.** A cancelled trade opened if its cancelling line had only an id with the word total in it, if the heading was `Cancelled (Y/N)`, or
if a reversal was imported before the live line. `Strike (USD)`, `Currency (ISO)` and `Current Status` were ignored too. A row with a cell too many
shifted a 1 into the column of cancellations, and cancelled a live trade.

**Cause.** Lines of totals were dropped before their kind was read, headings were matched with their brackets, and a cancelled row knew only its own
side.

**Fix.** A line that cancels is no line of totals. Headings are read without what is in brackets, and with more prefixes and suffixes. A cell that
looks like a cancellation under any other heading about a status makes its row bad. A row that was first heard of as cancelled also stops its
reversal. In a row of the wrong length only a word cancels.

**Test.** Three tests in `BlotterImportTest`: `aReversalThatComesFirstStopsTheTradeThatItReverses`,
`aCancellationIsReadUnderAnyUsualHeadingAndIsNeverALineOfTotals` and `aFigureThatSlipsIntoTheColumnOfCancellationsCancelsNothing`. All failed without
the fix.

**Cost.** A few files that were read in silence now have bad rows. A trade that was first heard of as cancelled needs a new id to be entered on the
other side with the same terms.

**Wrong guesses.** I had decided to leave the reversal that comes first, as the manual's "other terms". The changelog promised more than that.
