# Months that a curve leaves out

## The problem

On the ledger a month keeps its last price until another is posted, and signed portfolios pay by that rule. It let [a corrected slip move cash](bugs/margin-3.md), and
[a running month draw no margin](bugs/margin-4.md). Only the publisher's node can mend both for portfolios that are already signed. `LeftOutMonths` does.

## A correction that leaves out a slip

| option | what goes wrong |
|---|---|
| Put back every price that only the first curve changed | A correction with only the wrong rows, or a second index's file, would silently undo the day's true prices. |
| Refuse every second curve of a date that leaves a changed price out | A publisher with a file for each index would confirm every day, and so confirm its slips too. |
| **Refuse only if the second curve corrects the first** | A file under the wrong name goes unnoticed if its prices are nearer to that index's own than to the correction's. |

The last was built. A curve corrects another if they share an index, or if the first is nearer to the second than to its own index's earlier prices, summed over their months. I first chose the
second option, and dropped it on finding that testers post index by index as a matter of course.

## A month that has begun

| option | what goes wrong |
|---|---|
| Refuse a curve that drops it | Some exchanges' files never have it, and `--confirm` would bring the bug back. |
| Post the price that the book shows | That takes in values which may still be corrected, and each day's price would hand the slip on to the next. |
| The same by the values that count | The book takes a curve's price to include its own day's value. That value would never be added, and the price would stick again. |
| **Post the average of the values that count, with the latest for the other days** | It lags by a day, and on the first day it jumps from the last quote to the index. |

The last depends on no earlier price, so an error lasts for one curve at most.
