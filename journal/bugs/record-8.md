# record-8: a hub was promised its interest sooner than it might wait for it

**Found by** a model that checked clients' records against the promises, on the code for 0.6.0.

**How it showed.** `ListMoney` promised a hub its principal and interest by one block. The first end was away, and the interest then stayed locked for
a lease length.

**Cause.** The fix of [hold-3](hold-3.md) waits that long for each proxy that holds only interest, and `back_by` allowed for it only once all did.

**Fix.** A hub's `back_by` allows for the long wait if any proxy holds only interest, and until the lease has a verdict.

**Test.** `AbsentNeighbourTest.aHubIsNotPromisedItsInterestSoonerThanItMayWaitForIt`, which failed without it.

**Cost.** A hub's `back_by` for a live lease is 42 hours later on the default clock, though its principal comes back as soon as before.

**Wrong guesses.** None.
