# Money that was back already had a deadline in the past

**Found by** a model that checked clients' records against the promises, before 0.7.0 was released.

**How it showed.** At height 420, `ListMoney` told a hub that a lease's money would be free by block 416. The hub had
[withdrawn it alone](../lone-withdrawals.md) a hundred blocks before, and the row stayed so until the neighbour woke.

**Cause.** `back_by` assumed that a hub closes a silent neighbour's channel. One that has withdrawn alone keeps the channel, and the proxy with it.
Every reader also took `back_by` for a height, so the 0 of [a contract whose rules are missing](ops-13.md) was shown as the time of genesis.

**Fix.** What has been withdrawn is a lock of its own kind, `WITHDRAWN`, apart from what the lease's other hop still owes. It has no deadline, and
a `back_by` of 0 is never shown as a time. The locks still add up to the totals.

**Rejected.** The proxy is gone within 90 days at the latest. That height would be true, but would look like a broken promise about money that is in the account.

**Test.** `LoneWithdrawalsTest.moneyThatHasBeenWithdrawnAloneHasNoDeadlineToMiss`, which failed without the fix.
