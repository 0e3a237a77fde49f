# Warning a desk by the publisher's values

Positions were valued only by signed marks, which the other end can move, and nothing told a desk that a collateral was running out.

## Which price

The latest fixing alone is wrong inside the pricing month, when most of the average is already fixed. The price is therefore the average that would
result if the index stayed where it is. It uses values that may still be corrected, since waiting four hours for a warning is worse than a false one.

## What a fixing costs

| option | for 100,000 forwards |
|---|---|
| Read every contract at each fixing | 1.0 and 1.4 s in two runs, and 4.0 s beside other work. That is what the first fixing after a start costs, in the backlog. |
| Hold one quiet range of prices for each month, and read all when a price leaves it | Not built. In a large book nearly every fixing passes some contract's line. |
| Hold each contract's quiet range, and read those that a price leaves | Chosen. A quiet fixing takes 26 to 64 ms, and one that warns of 1,000 contracts takes 49 to 92 ms. |

The last row is one run, and has both ends' scans of their ranges in it. A start followed by 97,000 warnings took 3.1 s. The figures are from
`CollateralWorkTest` with `-Dforwards=100000`, on three shared cores of an AMD EPYC, with records in memory. A node reads some from its disk.

Sorting the ranges would save the scan, but fixings come a few times a day. Parties of one process share each month's price, so many small books cost
about as much as one large one; that was not measured. A mark changes no range, so an update does no work for this.

## Once

A warning is a small record of its own, written in the same batch as its event. Putting it in the contract's record would have rewritten a signed
version for each warning. It clears at half the collateral, so a price that hovers at the line does not warn each day.
