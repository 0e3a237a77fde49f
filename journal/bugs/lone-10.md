# lone-10: a claim made money that a hub had withdrawn alone look locked again

**Found by** a model that tested 0.7.0. A hub withdrew $120,000 alone, and then closed the channel. For a window `money` listed that sum as owed by a lease.

**Cause.** `ChannelState.hasWithdrawnFor` was false for any channel that is not open. The rules ask it only about open channels, so that mattered only
to the report.

**Fix.** The money is listed as `WITHDRAWN` during the claim, and after the close for as long as the ledger keeps a debt from the proxies' payouts.

**A wrong guess.** The first fix listed it so until the proxy was paid. But if the hub's free balance covered the withdrawal, the close pays that much less,
and the proxy still brings real money. The simulator believed the report, stopped early, and saw a loss in two of 20,000 schedules.

**Tests.** In `LoneWithdrawalsTest`: `moneyThatHasBeenWithdrawnAloneIsNotLockedAgainByAClaim` and
`aProxyIsLockedAgainOnceACloseHasTakenTheWithdrawalFromTheFreeBalance`.

**What is left.** If the debt is only a part of what was withdrawn, all of those proxies are listed as `WITHDRAWN` until payouts have cleared it. The
locks then fall short of the totals, for as long as the ledger takes to pay.
