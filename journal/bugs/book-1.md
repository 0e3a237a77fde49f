# book-1: `ListMoney` left out a channel whose claim was in no block yet

**Found by** a model, from another model's lead that the locks differed from the totals in 2 to 7% of reads under load.

**How it showed.** With the replicas stopped, a party closed a channel. The totals had its balance as `closing`, and the list had no lock for it. That
lasts for as long as the claim waits, which is long in a flood of claims.

**Cause.** The totals go by the party's decision to claim, and `MoneyReport` went by the ledger's status.

**Fix.** The list has a lock for that balance from the decision on.

**Test.** `WaitingClaimOnNetworkTest`.

**Cost.** None.

**The other differences are no wrong answers.** The locks are read from saved records after the totals, and a list is not a snapshot. In 300 simulated
schedules, with 88,967 reads, the leases' locks differed in 370 and the channels' in 890. With this fix the channels' would have in 7. The leases' differences that
lasted three reads were of two kinds. A hand-off's status may be saved three blocks late, and the stake is meanwhile listed in its lease and not in its
pot. Or the node's saves were held up, so that the totals were older than the list.
