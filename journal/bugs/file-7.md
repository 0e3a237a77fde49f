# file-7: a blotter overrode a withdrawal or rejection that came before its next pass

**Found by** a model that read the fixes of [row-4](row-4.md) and [retest-6](retest-6.md). Tests on a whole network then showed it.

**How it showed.** An offer stood, its row was imported, and a person at once withdrew or rejected the offer. The blotter offered the trade again, or
called it back. A row that was amended just after an offer made by hand was withdrawn also forgot the withdrawn terms.

**Cause.** A row took a failed offer for its own if it named it, or if the offer was later than the row. But only a pass named an offer, and a failed
contract keeps the height at which it was offered, not that at which it failed.

**Fix.** An import saves a row with the name of any offer that stands for it. An offer made in the row's own block now counts as later, unless it had
already been stopped, in which case the row counts from the next block. Before an import changes a row, it looks at all the offers under its id.

**Tests.** In `BlottersOnNetworkTest`, `anOfferMadeByHandAndWithdrawnJustAfterItsRowsEntryCancelsTheRow`, `itsTermsStayStoppedThoughTheRowIsAmendedAtOnce`
and `aRejectionJustAfterTheRowsEntryHoldsUntilTheRowIsRenewed` failed without the fix. `oneThatWasWithdrawnBeforeTheEntryDoesNot` guards the other side.
Those race with a pass, so `TradeMatchingTest` holds each order by itself.

**Cost.** An import that adds, amends or renews rows reads the party's contracts up to twice more. A purchase that is entered in the block in which the same
trade was offered and withdrawn by hand accepts the hubs' rates of the next block.

**Wrong guesses.** We took this for a tie within one block, since we thought that a failure had its own height.
