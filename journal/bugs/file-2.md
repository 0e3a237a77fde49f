# file-2: a sale said that it was waiting after its offer had been rejected by hand

**Found by** a model that tested the fix of [row-4](row-4.md).

**How it showed.** The seller's row was `waiting`, and said that the buyer had not entered the trade. The buyer had, and would not offer it again for days.

**Cause.** A row looked only at the failure of the contract that it named, and a sale names an offer only once it has approved it.

**Fix.** A sale whose own trade was rejected while it stood is `retrying`, and says so and how to ask for it again. A renewal or an amendment clears that.
If the rejected offer had other terms, the row `differs`.

**Tests.** `TradeMatchingTest.aSaleSaysThatItsOfferWasRejectedByHand` and
`BlottersOnNetworkTest.aRejectionJustAfterTheRowsEntryHoldsUntilTheRowIsRenewed` failed without the fix.

**Cost.** None.
