# gauge-6: trust sold at $0 while its publisher had posted nothing

**Found by** a model that tested this round's fixes on real processes.

**How it showed.** A trusted party bought 100 lots at $0, with $100,000 from each end. A person would have been asked, and trust opened it.

**Cause.** With no value, a forward's own price stands in for the market. The test for 0 was in the people's list of doubts, and trust had its own list.

**Fix.** Trust opens no forward until its publisher has posted a value of its index.

The first fix only made `OpenDoubts` the one list for both, so trust still took a cent. It spared the two example programs, which opened by trust on a
network with no values. Their guide now posts values first. A bound on the collateral against the price would not do, since the asker also chooses the lots.

**Test.** `MarketAndTimingTest.trustOpensNothingUntilAValueIsPosted`, and `TrustLimitsTest`.
