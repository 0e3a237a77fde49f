# lone-2: two newcomers drew 95% of a hub's account into matches

**Found by** a model that tested 0.7.0. One matched newcomer lost its stake to another ten times, and the hub matched again after each. It put in $954,425
of $1,000,000, where the share is a quarter.

**Cause.** Each channel counted for the lesser of the hub's deposit and what the hub had there. The winner's had nothing left, and the loser's had only a
small deposit, so the share looked free.

**Fix.** `Rebalancer.tiedUpIn` counts all matched channels together. It takes the greater of what the hub has in them, and of its summed net deposits as far
as they can still be there.

**Other options.** The summed deposits alone forget a winner's channel once it closes. What the hub has alone misses a loser that is slow to pay. By reading,
a pair that does both still frees the share until the hub has collected from the loser.

**Test.** `FundingPolicyTest.aMatchThatOneNewcomerWinsFromAnotherDoesNotFreeTheShare`.

**Cost.** Interest and repayments that lie in matched channels now use up the share, until the hub takes them out.
