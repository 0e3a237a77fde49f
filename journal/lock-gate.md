# One target for each channel, and one gate for what is locked

**The problem.** Bounds on a party's money were checked where each kind of message arrived. A new kind escaped them ([seam-lead-1](bugs/seam-lead-1.md)), and a
cap that was lowered after an offer did not stop its proxy. A channel's target was worked out in two classes, which had disagreed ([lone-6](bugs/lone-6.md)).

| money | its one place | bounds |
|---|---|---|
| A proxy | `LockGate`, which a channel asks before it proposes or accepts any change that locks | The fee reserve, the budget, each neighbour's cap, and 5.5% for later hubs' interest |
| What the policy wants in a channel | `ChannelTarget`, a function of the policy's terms and six sums | The marks, the limit of a match, a refill and the cap |
| All matches together | `Rebalancer.match`, now the only code that deposits unasked in a matched channel | The share |
| Whatever leaves the ledger account | `LedgerRequests.afford`, as before | The fee reserve |

| option | verdict |
|---|---|
| Check only at the signature | A hub would pass on offers that it must then refuse. So a lease asks the same gate as it is admitted. |
| Fund on the right whatever is funded on the left | A cheat could still make a hub lock 77% of a lease, by locking as much. |
| One book for proxies and deposits | They share only the fee reserve, which was one class already. |

**Checks.** `FundingSchedulesTest` runs the simulator's schedules with owners who close their channels and come back, and hubs with caps and small shares.
`FundingAudit` judges the share and the cap at each deposit, and the cap and the 5.5% at each proposal. It skips channels that an owner has funded or withdrawn from, and
the caps and share of a hub whose policy a schedule has changed. These are apart from the usual seeds, so that seeds which tests name keep their course.

**Cost.** A lease that was admitted can now fail to arm, if a limit falls or fees eat the reserve before its proxies are signed. Speed was not timed.
