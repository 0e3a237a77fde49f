# deal-7: a row could open for three days after its month had ended

**Found by** a model that tested the clients and connectors of 0.6.0 on real processes.

**How it showed.** A purchase still stood after its month had ended and been posted in full. The seller then entered its side, and the trade opened
with a certain loss of $50,000.

**Cause.** `TradeMatching.isOver` compared with the cut-off, three days after the month, and an offer's expiry was not held to that either.

**Fix.** A row is over when its month ends, and each new offer or approval ends before then.

**Test.** `TradeMatchingTest.aRowExpiresAsItsMonthEndsAndNothingIsSignedForItAfterThat`, `anOfferThatStillStandsAsItsMonthEndsIsWithdrawn` and
`BlotterPassTest.anOfferEndsWithItsRowsMonth`. Each failed with its part of the fix undone.

**Cost.** A trade that is booked after its month has ended must be opened by hand.

**Wrong guesses.** Capping the row's own expiry looked simpler. A wrong ledger clock would then have expired it for good.
