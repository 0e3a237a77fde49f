# books-4: nobody collected the pot of a lease that had already closed

**Found by** a model that tested the books on real processes. Release 0.5.0 has it too.

**How it showed.** A contract settled and paid both ends. While the ends and their keepers were away, a hub that was restored from an old backup closed
its channels and handed the lease off. The stale versions took the payouts back, and $120,000 stayed in the pot for good. `ListMoney` listed each end's
stake as a lock that the totals lacked, also at an end that had lost nothing.

**Cause.** An end marks a lease as collected when its close pays, and all the code for pots skipped such a lease. `MoneyReport` worked out a stake in a
pot by a rule of its own.

**Fix.** `LatePots` has the ends release such a pot at the split of the close. If the other end does not sign, an end claims the contract and collects.
It keeps the lease until the pot has paid. The payment is a transfer that names the trade, and `ListMoney` takes its stakes from `Exposure`, as the
totals do.

**Tests.** `LatePotTest`. It covers an end that kept its payout, an absent end, a cheat's release and stale claim, and a contract that has moved.

**Cost.** Collecting alone takes a claim on the contract, and freezes one that goes on in another lease. Until the pot pays, an end's totals lack what
the stale channel took. The ledger pays a pot only to the ends, so an end that kept its payout gets its share a second time. An end can act only while
it has the lease, and alone only while it has the contract too. The first end keeps both for 90 days.

**Wrong guesses.** Marking the lease as unpaid again looked simplest. But the contract would have ended twice and booked its gain twice, and an end
that lost nothing would still have been shown a stake.
