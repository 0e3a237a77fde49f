# The second version of the portfolio

## The problem

Two faults of `portfolio.1` are in what the ledger enforces. [A silent publisher's first curve closes every portfolio out](bugs/chaser-9.md), and
[another index's curve closes one out at known prices](bugs/chaser-20.md). A publisher's node could stop the second only by refusing a daily index beside a weekly one.

`portfolio.2` has the same state and operations, and its terms end in one more byte. Only `MarginCalls` tells the two apart. An open takes the latest version that the ledger enforces, and its repeat after
an upgrade keeps the version that it first had.

## A state that is 30 days old

| option | verdict |
|---|---|
| Allow a waiver at the old curve | The state's curve stays the same, so the call stands. |
| Let the ends sign a height that is no curve's | It would mend signed portfolios too, but every check of a step takes that height for a seal. |
| **Only a curve makes a call** | Chosen. It removes a case, and a portfolio whose publisher never returns still ends with its last month. |

## Which curve closes out

| option | verdict |
|---|---|
| The first that has any month with lots | In a portfolio of two indexes, the daily one still closes the weekly one at a known price. |
| The first by which every month with lots is posted anew | One lot in a far month that curves have dropped would hold up the rest, whose margin covers two days. |
| The first by which every index is posted anew, for a month with lots | Built first. It has the same fault if an index's only lots are in a dropped month, and [every month is dropped when it ends](bugs/appraiser-2.md). |
| The same, but not waiting for a month that has ended | It leaves the far month's case. |
| The first by which every index is posted anew, for any month at all | The publisher would choose how many months the ledger must read. |
| **The first by which every index is posted anew, for any of the terms' months** | Chosen. A month that its own index's curve leaves out closes at its last price, as the reference says. |

The wait ends after eight days, which covers a weekly index with a holiday. Without an end, an index that is no longer posted would keep the others unmargined until their last month. The closing still begins
with the first seal of any index, so the time to meet a call is as it was.

## The simulator

Seven in ten of its portfolios have the new rules, beside the old ones and every cheat. Its model of them was written from the reference, and half of its silent publishers now return after about 30 days.

`sim/run --portfolios --from 7000000 --count 64000` ran the 22,300 of those seeds that have portfolios, and none failed. It catches a close-out at another index's curve at seed 1.
