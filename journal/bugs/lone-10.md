# lone-10: a claim made money that a hub had withdrawn alone look locked again

**Found by** a model that tested 0.7.0. A hub withdrew $120,000 alone, and then closed the channel. For a window `money` listed that sum as owed by a lease.

**Cause.** `ChannelState.hasWithdrawnFor` was false for any channel that is not open. The rules ask it only about open channels, so that mattered only
to the report.

**Fix.** The money is listed as `WITHDRAWN` during the claim, and after the close for as long as the ledger keeps a debt from the proxies' payouts.

**A wrong guess.** The first fix listed it so until the proxy was paid. But if the hub's free balance covered the withdrawal, the close pays that much less,
and the proxy still brings real money. The simulator believed the report, stopped early, and saw a loss in two of 20,000 schedules.

**Tests.** In `LoneWithdrawalsTest`: `moneyThatHasBeenWithdrawnAloneIsNotLockedAgainByAClaim` and
`aProxyIsLockedAgainOnceACloseHasTakenTheWithdrawalFromTheFreeBalance`.

**The rest.** If the debt was only a part of what had been withdrawn, the locks still fell short of the totals until the ledger had paid. The report now lists the
difference as a lock of the channel, since no one lease owes it. `thePartOfAWithdrawalThatACloseTookFromTheFreeBalanceIsStillDue` checks that sum against
the totals, and against what then arrives. While such a debt lasts, the first page of `money` reads every lease once more for that channel.
