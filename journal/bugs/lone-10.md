# lone-10: a claim made money that a hub had withdrawn alone look locked again

**Found by** a model that tested 0.7.0. A hub withdrew $120,000 alone, and then closed the channel. For a window `money` listed that sum as owed by a lease.

**Cause.** `ChannelState.hasWithdrawnFor` was false for any channel that is not open. The rules ask it only about open channels, so that mattered only
to the report.

**Fix.** The condition is gone, so the money is listed as `WITHDRAWN` until the closed channel has paid its proxy.

**Test.** `LoneWithdrawalsTest.moneyThatHasBeenWithdrawnAloneIsNotLockedAgainByAClaim`.

**Cost.** None. As in an open channel, the total that the withdrawal drew on can be negative meanwhile.
