# audit-4: a hub was promised its loan back too early while the lease was installed

**Found by** a model that tested the code for 0.6.0.

**How it showed.** `ListMoney` promised a hub $120,101.05 by block 11,104. The lease armed, and the promise moved to block 86,870.

**Cause.** `LeaseViews.backBy` went by the deadlines that the party had signed, and a hub locks its money before it signs. It also allowed an installing
lease two windows where an active one has three.

**Fix.** Until it has signed, a party goes by the latest term that it could be offered, which ends a lease length after arm-by. Both stages share one rule.

**Test.** `ReportsTest.aHubIsPromisedNoEarlierBlockWhileALeaseIsInstalledThanOnceItIsArmed`.

**Cost.** A lease that never arms is refunded long before the block that was shown.
