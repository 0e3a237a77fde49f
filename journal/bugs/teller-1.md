# teller-1: After any standstill of the ledger, `keelrow events` gives every earlier event a wrong time, for good

**Found by** a model that tested real processes. It is open, and has no test yet.

**Severity:** wrong answer. **Takes:** one ordinary fault (the ledger makes no blocks for a while).

**Promise:** G1 (a pause may cost time, but never a right answer), and B1 and B3 (the statement agrees with the events, and a row's time is its block's).

**Steps.** Transfer $50,000. Pause the replicas for 45 s, and resume them. Run `keelrow events` and `keelrow statement`.

**Got.** Before the pause both date the transfer 23:53:41. Afterwards the statement still does, and `events` prints 23:54:26 under "time (UTC)". By the code the error is the sum of all standstills since the event, so a night's outage moves payments to another day.

**Cause.** `MoneyCommands.withEvents` prints `Times.clock(height)`: this machine's clock, less the blocks since then at their usual length. It ignores the ledger's block times, which the node's `BlockClock` has. By reading, `--follow` takes its `Times` once, so events after a standstill are dated too early, and `Times.when` and `relative` misdate any past height. It is a relative of caller-7 and wild-4, but here every clock and height is right.

**A fix must** print the block's own time for anything in the past.

**Runs.** It showed in 2 of 2, and the control held.
