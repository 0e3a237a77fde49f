# A hub forgot to deposit again what it had withdrawn alone

**Found by** a model that tested 0.7.0 on real processes.

**How it showed.** 600 sleepers woke together, and their hub made no deposit in 344 of their channels. No money was lost, but it could lend less there.

**The cause.** `ChannelAdvances` asked for the deposit once, and forgot the sum whatever came of it. The account did nothing if its 256 places for requests were
taken or the channel had another deposit under way, and a deposit could also expire.

**The fix.** The saved sum falls only when a block shows that deposit. It is given up only if the hub drains, or has nothing to spare and no request under way.
These deposits now pass the same gate as the policy's, which leaves half of the places to the owner. So at most 128 are under way at once.

**The test** is `LoneWithdrawalsTest.aHubPutsTheMoneyBackOnceThoughItsDepositMustWait`. It covers an expiry and another deposit, each across a restart.
