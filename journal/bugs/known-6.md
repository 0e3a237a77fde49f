# known-6: one leader's wrong clock spoilt statements and maturities

It was a known fault of 0.5.0, which a model then showed on the real system. Six blocks from a clock that was a year slow emptied the day's statement for
good. With a clock 40 days fast, a forward opened that matured before its month.

**Cause.** Blocks took the leader's clock unchecked. A range of days was turned into one range of blocks by a search that assumed rising times. Both desks
worked out a maturity from the ledger's time alone.

**Fix.**

- A block's time is the median of the replicas' clocks (`Clocks`). The time is part of the log's entry, so this needs no new edition.
- Statements and profit take each event by its own time (`BlockTimes.between`, `EventRange`). That also mends ledgers which already hold wrong times.
- While the ledger's time is over an hour from the node's, no blotter row opens or ends by its month, and the warning about an early maturity goes by the
  node's clock (`BlockClock.isDisputed`).

Times may still go back if most clocks do. I did not forbid that, since one jump forward by a lone replica would then stop the ledger's time for as long as
the jump. If an event really was in a wrongly dated block, it is in that date's statement and its balances are those of its place in the order, so the rows
of the statement around it do not add up to the closing balance. A leader whose fellows all run 0.5.0 has only its own clock.

**Tests.** `WrongLedgerClockTest` and `ClocksTest`. The script holds, and so does its control.

**Cost.** One small request to each replica for each block. A node whose own clock is over an hour wrong opens no row.
