# lone-11: `--unfund` emptied a hub's side of a channel that another hub had opened

**Found by** a model that tested 0.7.0, and by another as caveat-13. A hub dropped a neighbour's marks, and its node withdrew all $2,000,000 that they had put in.

**Cause.** A channel that the neighbour opens is `MATCHED`, and marks only hid that. With them gone, the owner's money was taken for too large a match.

**Fix.** A neighbour's own marks end that mode, as a deposit by hand does. Marks of `0:0` end it as a withdrawal by hand does.

**Test.** `FundingPolicyTest.whatMarksPutInStaysWhenTheyAreDropped`.

**Cost.** None.
