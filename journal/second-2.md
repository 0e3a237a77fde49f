# second-2: a row's offer outlived its month after the ledger had stood still

**Found by** a model that tried to break this round's fixes on real processes.

**How it showed.** The replicas were paused for 45 s just before a month's end. The row's offer then stood for that long past it, and opened at known
values.

**Cause.** [deal-7](deal-7.md)'s fix turned the month's end into a height once, and a stall brings that end to an earlier height. No pass was due
then.

**Fix.** The blotter watches the month that ends first, and makes a pass as soon as the ledger's time is past it. That also withdraws an offer that
0.5.0 made.

**Test.** The finder's script holds. The project has no test of the watch, since a row does not expire while the ledger's time is far from the
machine's clock, and its tests cannot set that clock. `TradeMatchingTest.aRowExpiresAsItsMonthEndsAndNothingIsSignedForItAfterThat` covers what the
pass then does.

**Cost.** None. A node that starts after such a stall can still sign before its first pass, for as long past the month's end as the ledger stood
still.

**Wrong guesses.** I took a forecast of a height for a time.
