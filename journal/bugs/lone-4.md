# lone-4: a transfer could spend a channel's fee reserve during a withdrawal

**Found by** a model that tested 0.7.0. A member asked for all $20,000,000 of a channel with a dead hub, and then transferred what its account could spare.
That left nothing for the bond of a lone withdrawal, or of a claim.

**Cause.** The reserve covers channels with a free balance, and a withdrawal leaves that balance as soon as it is asked for.

**Fix.** `FeeReserve.isAtStake` also counts what is being withdrawn.

**Test.** `FundingPolicyTest.aChannelKeepsItsFeeReserveUntilItsLastMoneyIsOut`.

**Cost.** None.
