# finds-1: a sweep took what a hub was to put back into a channel

**Found by** the simulator, in the first 160 schedules after it was given sweeps, as `REPLIES_TRUE` at seed 23. A hub withdrew $1,000 alone from a channel whose
neighbour was away, and swept its account. When the neighbour came back, the hub put back $10.10 and dropped the rest.

No money was lost, since it went to the hub's own treasury. But the hub could then lend less in that channel, until its custodians paid the money back.

**Cause.** A sweep leaves what the funding policy wants to deposit. That sum lacked what was withdrawn alone, which is put back without any policy.

**Fix.** `ChannelAdvances.depositsWanted` adds it, for each open channel into which the hub means to put it back.

**Test.** `LoneWithdrawalsTest.aSweepLeavesWhatTheHubIsToPutBack`, which the mutation `sweep-advances` fails. It was not tried on real processes.

**Cost.** That money stays in the trading account for as long as the neighbour is away.
