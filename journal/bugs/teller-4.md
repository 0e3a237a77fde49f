# teller-4: After the replicas' clocks were wrong, a day's statement does not add up to its closing balance

**Found by** a model that tested real processes. It is open, and has no test yet.

**Severity:** wrong answer. **Takes:** wrong clocks on two of three replicas for a few seconds, as from one bad time server.

**Promise:** B1 and B5: a statement has every movement between its opening and closing balances, to the cent.

**Steps.** Transfer $100. Set two replicas' clocks back two days, and transfer $50,000. Put them right, and transfer $200. Run `keelrow statement --from TODAY`.

**Got.** The closing balance is $50,000.01 below the opening balance plus the rows. The command exits with 0, and nothing says that a row is left out. In the control the clocks are right.

**Cause.** `EventRange.within` makes gaps of events that are dated on other days. `Statement.show` drops their rows, but `Statement.sum` counts them in the balances.

**A fix must** show those rows, or one that stands for them, or keep the times in the books from going back.

**Runs.** It showed in 2 of 2, and the control held.
