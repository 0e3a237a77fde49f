# A cheat's overpayment stayed owed

**Found by** the simulator, as the one failure in [200,000 seeds](../simulator.md) of 0.7.0.

**How it showed.** Seed 274117269 ended with a closed channel that owed an honest hub 2,345 cents, and had no money left.

**Cause.** A cheat proposed a version that both raised a proxy's reserve from 10 cents and paid 2,355 out of it. While the hub's acceptance was held
up, the cheat withdrew alone by the version before. The hub then counted as its own a payment that no lock had kept in the channel.

**Fix.** A party accepts interest only out of the reserve that already counts, and none while its neighbour's balance is negative. The second rule stops
the same trick in two versions, which was reasoned and not run. An honest party pays only for a term that its neighbour has signed, and so had funded before.

**Other options.** The check could have excused the excess. But the hub's books would have shown income that it could never withdraw.

**Test.** `SchedulesTest.aClosedChannelPaysInterestThatACheatOverpaid` failed before the fix.

**Cost.** A hub that has withdrawn alone beyond its free balance passes interest on only once those proxies are removed.
