# lone-6: with the usual marks, a hub answered a reopened channel of $1 with $20,000,000

**Found by** a model that tested 0.7.0.

**Cause.** `Reopening` worked out that the neighbour should get $1, but with usual marks `Rebalancer` went by those alone. Neither then applied the cap.

**Fix.** A hub that comes back with under a quarter of what it had gets a channel in a new mode, `ANSWERED`, to which the usual marks never apply. It counts
as a newcomer's, so closing it and bringing the same dollar again gains nothing. A trader that does so is matched. In a channel that is refilled in
full, the usual marks deposit only up to the cap.

**Tests.** In `FundingPolicyTest`: `aHubThatComesBackWithADollarGetsADollarWhateverTheUsualMarks` and `theUsualMarksRefillNoMoreThanTheCap`.

**Cost.** A channel's record has one more mode. A small channel that 0.7.0 had already refilled stays under the usual marks, up to the cap.
