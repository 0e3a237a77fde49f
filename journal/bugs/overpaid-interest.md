# A cheat's overpayment can stay owed

**This is open.** It is the one seed of [the last 200,000](../simulator.md) that still fails.

**How it showed.** Seed 274117269 ends with a closed channel that owes an honest hub 2,345 cents, and has no money left.

**Cause.** This is a model's reading of the trace. A cheat proposed a version that paid 2,345 cents more interest than it owed. While the hub's acceptance was held
up, the cheat withdrew alone by the version before. That version's lock kept the principal and the interest that was due in the channel, and the hub got both
exactly. Nothing kept the excess there.

**Options.** A party could refuse a payment above the lock that it releases. Or the check could excuse the excess, since the hub loses nothing that it was promised.
We did neither. The first changes what parties sign, and was found too late to be checked. The second would loosen a check of money on the evidence of one trace.

**Test.** `SchedulesTest.aClosedChannelPaysInterestThatACheatOverpaid` is expected to fail.
