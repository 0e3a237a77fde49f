# user-1: a renewed row forgot its cancelled terms

**Found by** a model that tested real processes as a desk would use them.

**How it showed.** A trade was cancelled, booked again at another price, imported with `--expires-in` and cancelled. Its first file then counted as an
amendment, and the trade opened on the terms that had been cancelled.

**Cause.** A renewal built the row from the file's line, which has no cancelled terms. Booking a row again also lost the terms that it only implied:
its own, if 0.5.0 had cancelled it, and the other side's, if a reversal was the first that was heard of it.

**Fix.** A renewal keeps the list, and a row that is booked again writes down all that it stopped.

**Tests.** `BlotterImportTest.aRenewedRowStillStopsItsCancelledTerms`, `aRowThatAnEarlierReleaseCancelledStillStopsItsTermsOnceItIsBookedAgain` and
`aReversalStillStopsItsTradeOnceTheRowIsBookedAgain`. Each failed without the fix.

**Cost.** None.

**Wrong guesses.** None.
