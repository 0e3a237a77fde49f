# An ask is tied to the state that its maker saw

## The problem

An ask was only a step: "settle at this gain", "set the collateral to these two amounts". Both are absolute, and were worked out from a state that could
be gone by the time they were signed. `SeenDealsTest` shows it on 0.4.0, where 9 of its 11 cases fail: an older settlement took back a $5,000 payment,
a top-up put back the other end's older collateral, and an ask replaced under its id was approved in place of the one that was read. With crossed
proposals both the payment and a settlement that ignored it were reported done, with no person involved.

## Naming the state

None of the losers was built; they were weighed on paper.

| option | for | against |
|---|---|---|
| The exact version number | Simplest | Every mark kills every ask. Marks are most of all updates. |
| A digest of the state without its marks | Needs no new field in the record | Every kind of contract must say what its marks are in its state. A person cannot read or type it. |
| Relative steps ("settle at this price", "add this much") | Nothing to refuse | New operations in signed rules, and the approver's dollars still change after it has read them. |
| **The version seen, and the number of the last version that changed anything** | Clients already have the number. Two varints. | Both ends must keep the second number, and an older record lacks it. |

An older record takes its held version for that number, so asks that were open across the upgrade fail as stale. Opens are not affected.

The check is in three places, and the simulator shows that each is needed (`p8-seen-version`, `p8-stale-ask`, `p8-same-version`): when the owner's command
arrives, whenever the contract advances, and step by step inside one version. The last is there because a proposer can put a payment and the settlement
that takes it back into the same version. An ask on a version that the receiver does not hold yet is ignored until it is repeated. If it were taken,
a cheat could name a version far ahead and never go stale (`p8-future-basis`).

A change of path does not count as a change, although it is not a mark. It alters nothing that an end can win or lose, and the node makes such moves by
itself: after every unwind, and whenever a hub declines. Counting them would fail an ask made just after an unwind at random.

`seen_version` is optional in the API. Requiring it would break every program that settles or tops up. Without it the ask is tied to the state when the party
takes it, which closes the long gap up to the signature but not the short one between a program's read and its request.

## Naming the ask

The asker chooses an ask's id, and could withdraw one and send another under the same id.

| option | against |
|---|---|
| A digest in the approval | Old programs send only the id, and would stay exposed or be broken. |
| A digest in place of the id | The id has 64 bits and the asker chooses both asks, so a collision takes about 2^32 hashes. |
| The receiver's own serial number | The two ends, events and withdrawals would no longer share one id. |
| **Never take an id twice** | One small record for each ask put to a person. Each already makes an event that is kept as long. |

The record also keeps why the ask ended, so a late approval hears `STALE` or `EXPIRED`, not "not found".

That left the command line, where `approve T1` meant "whatever waits now". Remembering in a file what `list --waiting` had shown would have kept that call working,
but a list that refreshes in another window marks the replacement as seen. So it needs `--ask`, or a yes at a terminal. A reference can itself be
taken over by a new contract with the same ask id, so a name that fits more than one contract, failed ones included, is refused.

## Lifetimes

An ask stood for a day. It is now ten minutes unless its maker chooses. The approver had no choice at all: its approval stood as long as the asker liked,
which is a free option for the asker. It now lapses after three windows and one of slack, or ten and one where a lease must be armed, since an
open may wait three windows for its turn and then try four paths. The price is that an approval is lost if the asker's node is away for longer than that.

## The details in 0.7.0

Once a node has shown its owner an ask, it refuses any other with that id on that contract for 90 days. Without `--ask`, `contract approve` shows the
terms and asks for a yes, which works only at a terminal.
