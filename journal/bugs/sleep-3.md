# An end whose close had lost to a hand-off did not claim its pot in time

**Found by** a model that tested 0.7.0 on real processes.

**How it showed.** A first end was paused just after it signed a lease's close, so the hub handed the lease off. With the other end away, its $60,000 stayed in
the pot. After a re-route it would have stayed until the contract ended.

**The cause.** `SpareLeases` took any lease with a complete CLOSED to be paid by that. A version that is saved sealed can lose to a hand-off.

**The fix.** The ledger's verdict goes first, at either end. The pot is then freed within the bounds for any lease that backs nothing. As for those, a contract
that goes on elsewhere is frozen if the other end will not release the pot.

**The test** is `UnshownClosesTest.aLostCloseDoesNotKeepAnEndFromClaimingItsPot`.
