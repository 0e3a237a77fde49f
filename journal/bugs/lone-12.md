# lone-12: a newcomer that came while the hub had no offer was never matched

**Found by** a model that tested 0.7.0.

**Cause.** A party with no offer matches nobody, so the channel left the list of those that want a deposit. Nothing looked at it again when the offer came.

**Fix.** `Rebalancer` notes that it has passed a channel over for want of an offer, and reviews all matched channels once the directory shows one.

**Test.** `FundingPolicyTest.aNewcomerThatCameBeforeTheOfferIsMatchedWithIt`.

**Cost.** None.
