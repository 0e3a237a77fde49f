# One policy funds channels

## The problem

Three measurements of 0.6.0 had one cause: only a person put a hub's money into a channel.

- Three minutes after an exit, the hub was back with all its channels to hubs closed, and $0 lent of $206 million.
- A newcomer's first trade was quoted, approved, and then failed with `NO_PATH`, since the hub had deposited nothing.
- Rebalancing had one pair of marks, served channels in the order that it met them, and put $15 million into an unused one.

`Rebalancer` now works out one need for each channel, from the neighbour's marks, a match, the usual marks or a refill, and serves them in one order.
`Reopening` only decides when a channel is opened and what it inherits. The options below were weighed by argument unless a test is named.

## Funding a stranger

| option | why not |
|---|---|
| Apply the usual marks to any channel | A cent's deposit draws in the middle mark, as often as a stranger likes. |
| A fixed sum for each newcomer | The same, at the price of an account. |
| Deposit when a lease needs it | Paths are chosen by deposits, so no lease comes. An open would also wait for a block. |
| A budget in dollars | No default suits both a hub of $1 million and one of $200 million. |
| Count only idle matches against the budget | A stranger locks, has more matched, and unlocks. |
| **Match the newcomer's own money, within a share of spare funds** | Chosen. A stranger ties up as much of its own, and three quarters are out of its reach. |

Three things follow. A match must be remembered, since the old rule took any deposit for the owner's choice, and would have put a stranger under the
usual marks. A match must leave when the stranger's money does, and without its signature, so it uses a lone withdrawal. And parked matches must make way,
or the first strangers would keep the share for good. Taking back every idle match after a term was rejected: a member who first trades in its second
week would find no room while the hub had plenty.

**A wrong guess.** The first version matched anyone. `BlackHoleTest` failed at once. Paths prefer channels that both hubs have funded, because no stranger
could bring that about, and matching had made it free. So a hub matches no party with an offer, takes a match back if the party publishes one, and waits
until the newcomer's node answers. A gap remains: the ledger shows a match that was taken back just as it shows a hub that withdrew its winnings, which
`PathsTest` requires to count as funded. Such a stranger can still cost an end a first try, as any funded customer always could. Closing that needs a flag
on the ledger's deposits.

**What the share costs.** It is first come, first served. In `system/nat-check`, a hub with $1 million in its account sponsored two members with $250,000
each, and both opened channels of $200,000. The second got nothing, and a quote to it said so. That script's hub therefore also deposits by hand.

**Another.** Any move by the owner made a matched channel the owner's. So a hub with marks that took a $1,000 match out of a stranger's channel then
put $3.7 million in, in `FundingPolicyTest`. A model found that by reading. A withdrawal now ends the match and starts nothing.

## Reopening

| option | why not |
|---|---|
| Reopen every closed channel between hubs | It undoes an owner's close, and pays a cheat. |
| Only for neighbours that the policy names | Nothing happens by default, which was the fault. |
| The returning hub opens them | It cannot know whether a neighbour left on purpose. |
| **The party that left for silence opens, and the hub follows** | Chosen. Only that party knows why the channel closed. |

A claim one version behind is no sign of a cheat, since a hub that is cut off may hold a version whose reply never arrived. Only a claim below the base of
the counted version ends the relationship.

`scenarios/comeback.toml` kills a hub with 300 leases for 20 s, among neighbours that bear 5 s of silence. In one run on three crowded cores, all five
neighbours opened a channel again, the hub funded each, and the audit after the cash-out was clean.

## Quotes

Asking each hub whether it has room would be exact. It would also let anyone read a hub's balances by bisection, with no counterparty and at no cost. So
a quote uses the party's own channel and the ledger's deposits, which covers the newcomer's case, and misses a channel between hubs that is all lent.

## What the tests had assumed

The simulator and the drill's audit knew only the channels of the genesis, and one check took every step on the ledger to cost one fee. They now follow
later channels, and allow an open its price. The promise check judges each deposit against a client's request, so it turns matching and reopening off.

## The details in 0.7.0

When your free balance in a channel is below its low mark or above its high one, a deposit or withdrawal brings it to their middle. If money is short,
channels that carry leases come first, and among those the one that lacks the greatest part of its target. Matches come last.
Marks of `0:0` leave a neighbour's channel to the owner.

When someone opens a channel with a hub, the hub gets the event `CHANNEL_OPENED`, and deposits as much as the newcomer has in it, once the newcomer's node
answers. It does not while it is draining, and never puts in more than its cap for that neighbour. Anyone can open a channel, so a match is bounded:

- All matches together, lent or not, take at most the policy's share of the spare funds, counting themselves.
- When the hub has over twice as much free as the newcomer has in the channel, it takes the excess out. It [withdraws alone](../docs/desk.md#withdrawing-alone) if the
  newcomer does not sign, once the ledger has edition 3.
- When the share is used up, a channel that has carried no lease for a term gives up its match to one that is newer or in use.
- Another hub is not matched, and a newcomer that publishes an offer loses its match. Give such a neighbour marks, or deposit yourself.
- Less than about $100 is not matched.

A hub that expects many newcomers should keep four times their deposits in its ledger account, or raise the share.

Strangers who park as much as the share can keep it for a term, and can never touch the rest. A deposit or withdrawal of your own takes a channel out
of matching, and frees its part of the share. So do marks of its own. Only a deposit puts it under the usual marks. A channel that was opened before 0.7.0 is not matched.

A party that has [left a silent hub](../docs/desk.md#leaving-a-silent-hub) goes on pinging it for 15 terms, which is 30 days. Once the hub has an offer and has answered for a
window, the party opens a new channel. Each side then deposits the middle of its marks or, with none, what it had put into the old channel, up to its
cap for that neighbour. If its account is short, it goes on depositing for a term as money comes in.

| how the channel closed | is it opened again? |
|---|---|
| Your node claimed it while the hub was silent. | Yes |
| You ran `channel close`, also after it had closed, or the hub closed it. | Only if you have given that hub marks of its own. Drop those to close it for good. |
| The hub showed a stale version, or handed off a lease that was not in the channel. | No |

A hub that was left funds its side again if the neighbour brings at least a quarter of what it had. Otherwise it puts in no more than the neighbour does.
