# ends-2: a transfer was netted with a pot's payout in the same block

**Found by** a model that tested that part of 0.5.0.

**How it showed.** A payout of $85,000 and a transfer of $50,000 made one row of $35,000 that named no trade.

**Cause.** The account credited a pot only if the balance had risen by as much. That guess kept a restart from crediting it twice.

**Fix.** A credited lease takes its status in the same batch, so its record remembers the payout and the guess is gone. That also ends the lead that a pot
could be labelled twice. `BalanceRows` gives each of the party's own payments a row. The balance is now booked after the channels' statuses, because
only they show that a deposit has landed. Several transfers that arrive in one block are still one row, since the ledger gives only the balance.

**Test.** `ReportsTest.eachMovementOfOneBlockHasItsOwnEvent`.

**Cost.** The leases whose pots pay in one block are written in one batch, and no longer in turns. `DEPOSITED` now comes before its `LEDGER_BALANCE`. No format changed.

**Wrong guess.** I first asked whether a lease awaited its pot when the balance was booked. By reading, a channel's status can make the lease take its own before that.
