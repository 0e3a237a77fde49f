# What others can take from a party that has set no limits

**Problem.** Reading the list from [a model's review](review.md) against the code gave five ways to take money or
room from a party. `SafeDefaultsTest` tries each. None of the options below was timed.

| who | could | now | not chosen |
|---|---|---|---|
| A trusted counterparty | settle or unwind at any price, or drop the collateral that caps its loss | It is approved only within the mark band. Collateral may only rise. | A second band to set. Banding `trust_anyone` too, which exists to approve everything in tests. |
| The other end of an ask | wait a day and approve once the price had moved | Either end withdraws until it has signed. | A short expiry: a person would then have minutes to approve. |
| A hub's neighbour | lock all of an onward channel in leases that never arm | Its unarmed leases get half of what is free there. | A default `budget` or `neighbour_cap`: any figure in cents is wrong for most hubs, and would also stop leases that pay. |
| A stranger, by invitations | fill all 100,000 places | It gets a quarter of the places left, and everyone always has 16. | A small fixed number: one blotter can be tens of thousands of rows from one desk. |
| A stranger, by channels | hold back a bond for each; with rebalancing on, have the hub deposit into each | A channel with none of the party's money holds back nothing and gets no deposit. | Matching the stranger's deposit: it could withdraw and use the same money again. |

We found the rebalancing case only while fixing the bond, and it was the larger of the two.

## Hubs that are too busy

On [100 machines](many-machines.md), opens queued at the slowest hub until they missed their arm-by,
and each then cost a refund as well. A party has no clock and cannot see its node's queues, but an
offer's arm-by tells its age in blocks. The signatures must come back through the same queues, so a hub
declines an offer that is over a third of a window old (at least four blocks), before it saves or signs anything.

The first end takes another path if it may. Otherwise it asks again after a hashed, growing pause, four tries
in all. The request stays pending meanwhile, which slows a client that keeps a fixed number under way.
Failing at once with `OVERLOADED` was not possible: that code says to repeat the same id, and a failed
open's address cannot be used again.

This is tested in the simulator with one late offer. Under real overload it was not enough, so [senders now wait](slow-hubs.md).
