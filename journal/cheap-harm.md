# Harm that costs its maker nothing

**Problem.** No hub lost principal, but probes showed six ways to waste its fees, capital or interest for a few cents.
Each figure is one run of the probe with default settings, before and after.

| move | 0.4.0 | now |
|---|---|---|
| A hub with $5.01 takes a lease, and both neighbours go silent | $120,037 still locked on day 20 | It declines the lease. |
| A false early offer to close, and a close of that date 29 hours later | $32 of interest waived at each hub | The close is not signed. |
| Sixteen withheld renewals, on a ledger two blocks slow | hand-off sent 2 blocks before the deadline; the channel between two honest hubs closes | 15 blocks; it stays open |
| One offer with no proxy | $9 of $1,000,000 left free at two hubs | Nothing is locked. |
| A torn one-cent open in each block for an hour | $18.00 in fees | $0.95, and then the neighbour is declined |
| A stranger at 0% with channels that only it funded | The open fails. | It opens at the first try. |

None of the fixes adds a message, a signature or a field to a record. The options that lost were reasoned about and not built, except where a figure is given.

## Capital in unarmed leases

- *Every hop waits for the proxy on its left.* It is the plain fix, but it makes the hops serial wherever a channel already has a proposal out, which under load is everywhere.
- **Only a lease beyond its neighbour's credit waits**, and credit is what that neighbour's armed leases borrow. An offer and its proxy leave in the same flush, so on an idle channel even that costs no round trip.

I first took that for the whole fix. It is not: with `a = 0` the sender's proxy locks nothing, and `b` comes from the hubs. The old limit of half a channel looked only at `a`, too.
So the limit now covers both stakes, and all leases without credit share one half. One lease must still be able to take a whole channel, or large honest opens would fail. That exception was the hole,
so it is rationed by time, and by channel, since accounts are cheap.

What remains: someone who keeps half of a channel's worth locked can keep newcomers out of that channel. Neighbours with credit still get through. Charging for a failed open would end that, but VOID pays no interest, and a hub cannot prove who tore it.

## Fees

- *Batch the claims.* That would have given about a tenth of the fees, but the ledger now charges for each lease.
- *Let a hub wait with a one-cent claim.* The first end may hold the complete lease, and the hub would miss its deadline.
- *Decline a neighbour after a fixed loss.* An attacker behind an honest hub could then cut that hub off at the next one.
- **An allowance that grows with what the neighbour borrows, the new lease included.** A larger lease always gets a larger allowance, so a cut-off hub's real traffic still passes.

Armed one-cent leases drain fees as well, through hand-offs, and each holds $5 of the reserve. My first limit on them, about 200 for a neighbour, failed five tests that open thousands of honest $2 contracts.
The limit now grows with the money in the neighbour's channel. The counts are not saved: nobody else can restart a hub, and saving them would add a write to every open.

## Closes

0.4.0 judged a close's date by the first offer, so that a close delayed by an outage could still be signed. Now a hub hands off instead, for a cent, if the close is over three windows old.
Only closes in flight when a hub stops can be that old. The probe also missed a second form: the first end can withhold a fresh close that the hub has signed, and show it a day later. So the hub leaves five windows after the close's date.

## Paths

A failure used to bar one hub: the one named in the decline, or else the first. Neither can be trusted, since a silent hub makes everyone time out together and a hub can name any other.
Barring the whole path would bar an end's only hub. Now a failure only adds doubt, and the search keeps a doubted hub where there is no way round it.
The price is that a hub whose side of a channel was filled by payments, and not by a deposit, loses to a dearer one that deposited. A silent path also makes its innocent hubs second choice for an hour, unless a lease arms through them.

## The simulator

Five of seven mutations were caught at once. The plots of withheld renewals and torn opens never got far, because the cheats' other moves closed their channels first. Those two now run undisturbed for five windows.
The first also needed its maker to go on pinging, since a hub next to a silent neighbour hands off earlier.

## The details in 0.7.0

A path avoids the hubs of paths that have failed for this contract. It also avoids those on which a lease with the same counterparty, or leases with
two others, ran out of time in the last hour. A party's deposit still counts after it has taken out its winnings. A hub is silent once it has not
answered for 3 s and for over a block, and opens and moves that are under way then go round it too. When no untried path is left, the node waits a
moment and goes back to one that has room, and had only been busy or full in its own channel.

A first deposit must leave the $5.01 of its own channel in the account. A withdrawal or a close that the account cannot pay for is refused. A hub
pings both neighbours for up to a sixth of a window before it hands off.
