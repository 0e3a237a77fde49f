# A blotter of 100,000 rows, and 100,000 trades in portfolios

A model measured these once or a few times each, on a network of ten processes that shared three cores of a very busy machine. They show where the time
goes, and are no benchmark.

## The import

An import of 100,000 rows had not returned after minutes. In a profile of its first minute, three quarters of the time was the check for slips. That priced
each of a row's months about fifty times, from every pricing date's postings.

| change | the import, on a node of `keelrow up`, which has no optimising compiler |
|---|---|
| None | Stopped after 60 s |
| Price each month once for the whole file (`KnownMonths`) | 58 s |
| Also test the cheap conditions of a doubt first, and make a month's weekdays from a mask | 46 s |

With the optimising compiler the last takes 17 s, and a dry run 14 to 16 s. About as much of what is left is reading cells as is the check.

Remembering each row's doubt was not tried, since prices and collateral differ from row to row. A limit on rows was not chosen, because 0.8.0 took
such files. The rows' opens come after the import, and were not timed.

## The book

The desk had 100 portfolios of 24 months, with three counterparties. Filling it showed that a trade took about 10 ms of the party's thread. Nine tenths of
that was pricing every month again each time that an ask was weighed. With the prices kept for a block, the rate went from about 90 trades a second to 240.

The first report copied and sorted a portfolio's earlier steps at each event. That grows with the square of one portfolio's trades.

| call | milliseconds |
|---|---|
| `GetBook`, the first after a start, with that sorting | 2,284 to 3,111 |
| The same without it | 1,161 to 2,062 |
| `GetBook` afterwards, also with 30 days or as CSV | 65 to 181 |
| `GetSummary`, `ListMoney`, `ListContracts` and a page of one portfolio's events | 20 to 284 |
| `keelrow positions` and `profit` | 1,083 to 1,644 |
| `keelrow --version`, which is Java's start alone | 1,283 to 1,617 |

So the goal of a second is missed by the first report after a start, which reads 250,000 events with a cold compiler. A saved cost for each month would
[bound that](portfolio-reports.md), at the price of a new format. The command line's own start was over a second at that load.
