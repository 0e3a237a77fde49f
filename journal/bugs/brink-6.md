# brink-6: one GetBook could kill a node with a long history

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** A node with a heap of 112 MB and 17,000 five-year trades in portfolios died at each call. By arithmetic the default heap ended at about 300,000 trades of a year each.

**Cause.** Nothing counted what a report kept, and it kept history.

- `PortfolioTrades` had an entry for each month of each block that ever traded it, also of portfolios that had long ended.
- `TradeHistory` had every step of every contract since the first day asked for, and every contract that had ended since.
- `GetPositions` had the id of each contract that had ended today, and the whole record of each that was settled.
- A statement read 24,000 events ahead of its client. That took 2.9 MB, and its token paid for one.

**Fix.** A book keeps only how things stood at the days' ends that it may be asked about, which are its `DayEnds`. What it keeps counts against `ReportRoom`, a quarter of the heap for all books together.
One that does not fit is made again with only its own days, and sums each contract as its events end it. Only then is it refused. Positions keep only the ids of settled contracts, and a statement reads 4,000 events ahead.

| option | verdict |
|---|---|
| Only refuse past a share | A desk with a long history could never get an old day, since that needs every event since. |
| Merge only the steps before the last 45 days | It would not have held the run that showed the bug, whose trades were all of one day. |
| Keep nothing between reports | The console would read the whole history at each refresh. |
| One book at a time | One desk's report of a year would hold up every other desk's. |
| **Keep days' ends, count them, and fall back to keeping nothing** | Chosen. |

**Test.** `LongHistoryTest` takes every `Get` and `List` call from the schema, and weighs the live heap while it reads 480,000 events. The old `GetBook` kept 61 MB there, against a limit of 18. `KeptBookTest` and
`ReportRoomTest` cover the merging and the refusals. We also compared the old code once with both forms of the new, on 3,476 random queries over 40 random histories of a hundred days. Every field was equal.
Those histories have only events. On a real node with 394 live and 1,000 settled forwards, four forms of the book were equal too. Its 32 portfolios had netted to nothing, so they proved little.

**On real processes.** The run that showed the bug now gets its answer in 0.8 s. That smaller node, with a heap of 384 MB, took 25 kinds of query from each of five tokens and eight commands all at once. Each was answered
within 10 s, or refused as it would be alone. No real node had a book of tens of thousands of live forwards, and the console was not opened, though its calls were made.

**Cost.** A day before the last 45 reads the portfolios' events again, where it used to be a look-up. A book whose live contracts need over a quarter of the heap is now refused, though a quiet node might have answered.
So is one by `BOOK` whose blotter has that many labelled rows, at 88 bytes each. The sizes are estimates.
