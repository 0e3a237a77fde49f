# gauge-6: trust sold at $0 while its publisher had posted nothing

**Found by** a model that tested this round's fixes on real processes.

**How it showed.** A trusted party bought 100 lots at $0, with $100,000 from each end. A person would have been asked, and trust opened it.

**Cause.** With no value, a forward's own price stands in for the market. The test for 0 was in the people's list of doubts, and trust had its own list.

**Fix.** `OpenDoubts` is the one list, for both.

**Test.** `MarketAndTimingTest.trustOpensNothingAtAPriceOfNothingThoughNoValueIsPosted` failed before the fix.

**What is left.** Until a trusted publisher's first posting, trust still takes any other price, even a cent, within its limit. There is nothing to weigh
it against. The only sound rule is to open nothing then. That was not built, since 0.7.0's manual says that the forward's own price stands in, and its
two example programs open by trust on a network with no values. A bound on the collateral against the price would not do, since the asker also chooses
the lots.
