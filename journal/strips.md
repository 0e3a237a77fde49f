# Making a quarter or a year all or nothing

**Problem.** A strip was one forward a month, tied together by their references. The first end began none until all were approved,
but a counterparty with changed software could approve all and sign some, and a month could find no path. The months share one price,
so each alone is a bad deal for one end. A model's [review of deals](review-of-deals.md) found this by reading.

**Options.** Only the last was built. The others were weighed on paper.

| option | why not |
|---|---|
| Open every month, and settle the open ones at no gain if one fails | A settlement needs the cheat's signature. |
| Arm all leases, then sign each month's version together | The last signer still returns only some. It would take one signature over many contracts, and so a new ledger rule. |
| Each month's rules pay nothing unless its siblings opened | Rules see only their own state and the fixings, and an open is not on the ledger. |
| One contract whose state is twelve forwards' states | A state is at most 160 bytes, on which the ledger's budget for answers rests. Twelve ordinary ones are about 200. |
| One contract with one pool of collateral and one cap | One month could use up the others' cover, and no month could be released before the last without changing a payout. |
| **One contract: a forward whose lots each belong to a month** | Chosen. |

**How it works.** The state has the two collaterals once, and each month's lots, realised gain and mark. Every lot has the same share of
the collateral, as in an unwind, so a month's settlement *is* an unwind of its lots at its own average, by `ForwardState`'s own code.
Each month takes its share after those before it, so unwinding the earliest changes no payout by a cent. `StripRulesTest` checks that on
100 random years, whose states all fit with up to 127 lots a month, $2.5 million a lot and $50 million of collateral from each end. A step that would pass
160 bytes is refused. So a year costs one lease, one claim and one answer of the usual size, where it cost twelve of each.

A single forward reads as a strip of one month, in the same bytes. The node's reports, the blotter and the checks for trust therefore have one path for both.

**Freeing an ended month.** Rules apply an operation without the fixings, so they cannot check a month's price themselves. `ContractRules.due` names the
operation that the fixings have decided. The first end asks for it, and the second grants it if it works out the same bytes. It is an ask and not a proposal,
because a signed step that an absent end leaves unanswered freezes the contract. An end that refuses only keeps both collaterals locked until the maturity that both chose.
A handed-off strip is left alone, since the move to a smaller lease would start its interest again.

**The API.** A strip is a `Forward` whose `month` is `2030-Q1`. A new field for the number of months would have let an older program approve a year that it took for a month.

**What it costs.** One path must carry the whole year's collateral. The statement books the gain when the strip ends and not month by month, as it does for unwinds;
each month's gain is in `positions` meanwhile. Collateral cannot be set for one month.

**A month that has matured and still has lots.** A frozen or handed-off strip never unwinds its months, so `positions` and the contract's value showed January
as open, at its last mark, until the year ended. They now count it as realised at its index price. Booking each month's gain in the statement was weighed and
left: the loser's cash stays in its stake until the end, so a row would book money that had not moved. `profit` says how much it leaves out.

## Two months with one id

Seed 91038820 had two months fall due together. The ask that frees a month's collateral took its id from the height, so both got the same one. The other end took the second for a repeat and ignored it,
and withdrawing it named an id that had been signed. The id now covers the operation too.
