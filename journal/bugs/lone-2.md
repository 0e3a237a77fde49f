# lone-2: two newcomers drew 95% of a hub's account into matches

**Found by** a model that tested 0.7.0. One matched newcomer lost its stake to another ten times, and the hub matched again after each. It put in $954,425
of $1,000,000, where the share is a quarter.

**Cause.** Each channel counted for the lesser of the hub's deposit and what the hub had there. The winner's had nothing left, and the loser's had only a
small deposit, so the share looked free.

**Fix.** The share counts what the hub has in all matched channels: what is free, what is lent, and what leases that have ended still owe it. What the hub has
withdrawn alone from such a channel goes back only as a match.

**A wrong guess.** The first fix did not know what ended leases owe, and estimated it from the summed deposits. A winner that closed its channel while the
loser was slow to pay still freed the share. So did a loser that slept, since the hub withdrew its debt alone, matched others with that, and then put it back as well.
Either took $2,994 or more of a share of $2,000 in the simulator.

The new random schedules then found a third way. A match stopped counting as soon as its channel was claimed by a cheat or the owner, or was replaced, though
the money was there for a window more. It now counts until it is back. In 8 of 3,000 schedules a hand-off still freed the share for a block, because the channel
heard of the pot before the lease did. So what pots have drawn counts for a window more.

**Tests.** In `FundingPolicyTest`: `aMatchCountsUntilItsChannelHasClosed`, `aMatchThatOneNewcomerWinsFromAnotherDoesNotFreeTheShare`, `norDoesOneWhoseWinnerLeavesBeforeTheLoserHasPaid` and
`whatWasWithdrawnAloneFromANewcomerIsNotPutBackBeyondTheShare`. `FundingSchedulesTest` checks the share at each deposit of random schedules.

**Cost.** Interest and repayments that lie in matched channels now use up the share, until the hub takes them out.
