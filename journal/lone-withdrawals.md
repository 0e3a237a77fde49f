# Collecting from a neighbour that sleeps

After a hand-off, a hub is repaid by its neighbour's signature. If that neighbour was asleep, the hub could only close their channel, which it did after
six hours. That handed off every other lease of the sleeper, whose other ends were asleep too, and so on.

A run of `scenarios/naps.toml` showed it, on three crowded cores where the leases also missed their renewals. Traders slept for half a lease, and hubs
closed 302 of their channels.

Now the hub [withdraws alone](../docs/desk.md#withdrawing-alone). The design came with an exhaustive model, and had already rejected paying a proxy outright,
which needs receipts kept for ever. This page has what building it decided.

## Where the code differs from the design

| change | why |
|---|---|
| A withdrawal carries the channel's count of them. | Anyone can send a transaction again until it expires. One that was paid in part would open a second window, by when its version may be revoked, and so burn an honest bond. The model has no bonds. |
| A hand-off adds at most the channel's debts from its sender's account. | The design has no limit, so a neighbour that parked the channel's money just before would have the sender fund the whole pot. With the limit, four of the model's five scopes with a second lease pass, each in as many states as before. We did not run the largest. |
| A hub asks for what the proxies owe it, and not for all that is its own. | Otherwise a nap of a minute would empty its side of the channel. |
| It proves only what its free balance falls short by. | The design proves every proxy, which is 28 blocks for a large exit. A hub with spare money in the channel now proves none. |
| It deposits the money again when the proxies are gone. | A sleeper re-routes when it wakes, and needs the hub's stake in that very channel. |
| A hub signs no close while its left neighbour is in debt. | A close can rest on a top-up of the reserve, which could be as hollow as a new proxy. |
| Interest alone waits six hours. | It is cents, and each window is a rationed claim. |
| A half-signed proxy closes only the channel of a neighbour that is awake. | The design missed this second way to close a sleeper's channel. An end that falls asleep in the middle of an open sets it off. |
| An owner's `withdraw` goes alone by itself. | It needs no new command, and the shared total makes it safe if the signature comes after all. |

## Choices that the design left open

**A keeper may show a version that the hub lacks.** The sleeper signed the hub's repayment, and the acceptance never left. We first meant the hub to
adopt that version. But it would then forget its later proposals, which could still stand. So it adopts nothing, and builds its proofs from a copy of
its tree with that proposal's changes.

**Which proxies are covered is in the channel's record,** as two sets of slots. A flag in each lease would cost a write for each, in an exit that otherwise
writes none.

**The ledger keeps the version under which a hop was proved beside the lease's status,** and not in it. In the status, each proof would be sent to the
whole path, and make every party write the lease.

**The books show a negative balance.** We thought of booking each proxy as repaid when the withdrawal lands. But a withdrawal can be paid in part, and a
channel's events would no longer add up to the balance that both parties signed. The cost is that `recovering`, and so a drill's `exit.repaid_s`, runs
until the sleeper wakes, although the hub has its money.

**A sleeper that is back gets time.** At first the old rule stood, and either side closed the channel if an overdue proxy was still there three windows
after both were awake. `naps.toml` then lost 80 channels on three overloaded cores. We did not record why, and leases had also missed their renewals in
that run. But a scripted sleeper that was slow for four windows lost its channel. Now a hub that has its money waits six hours, and an end three.

## What was checked

The simulator's cheats withdraw by any version, also just as an honest neighbour signs, and prove every proxy in every block. Eighteen mutations, named
`lone-*`, break one rule each. Each fails a scripted test in `LoneRulesTest` or `LoneWithdrawalsTest`. Those tests assert the rule, and most do not play
the attack through to a loss.

`scenarios/no-cascade.toml` ran with 500 contracts and no opens, on three cores. The dead hub's 315 leases were handed off, and the other hubs took
$64 million out of sleepers' channels in 267 withdrawals. No channel but the dead hub's closed, and the audit was clean.

A copy of `naps.toml` that fits three cores, with 800 contracts, 30 resizes a second before the nap, and 400 updates and 12 resizes a second after it, met all
of its lines. Sixteen contracts thawed, hubs withdrew alone 125 times, and no channel closed.
The whole file overloaded six cores before the nap, and did not pass. Five channels closed, at least one because a trader found that its hub would not pay out a
lease, and 33 later resizes found no path. No money was lost. We have not found the cause.
On 21 cores no channel closed, 25 contracts thawed, and every later request was done. That run failed its audit, for [another reason](bugs/unshown-versions.md).
