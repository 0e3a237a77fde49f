# lone-3: a hub that was back did not refill the channel that a trader reopened

**Found by** a model that tested 0.7.0. A trader left a dead hub, and came back with its $20,000,000. The hub matched $1,000,000, as for a stranger.

**Cause.** One test served both the party that reopens and the hub that follows, and it required the neighbour to have an offer.

**Fix.** Only the party that reopens waits for an offer. A hub refills a channel that its owner had funded, if any neighbour brings a quarter of what it had.

**Test.** `FundingPolicyTest.aTraderThatComesBackWithItsMoneyIsRefilledAndNotMatched`.

**Cost.** Such a trader gets the hub's old deposit outside the share for matches, also when it closed the channel for reasons of its own.
