# second-2: a row's offer outlived its month after the ledger had stood still (partly open)

**Found by** a model that tried to break this round's fixes on real processes.

**How it showed.** The replicas were paused for 45 s just before a month's end. The row's offer then stood for that long past it, and opened at known
values.

**Cause.** [deal-7](deal-7.md)'s fix turned the month's end into a height once, and a stall brings that end to an earlier height. No pass was due
then.

**Fix.** The blotter watches the month that ends first, and makes a pass as soon as the ledger's time is past it. That also withdraws an offer that
0.5.0 made.

**Test.** `BlotterPassTest.aRowExpiresAtItsMonthsEndThoughNoBlockHasComeSinceTheLastPass`, which failed without it.

**Cost.** None.

**Still open.** A node that starts after such a stall can sign before its first pass, for as long past the month's end as the ledger stood still. The party
knows only the height at which an ask ends. A rule on the terms alone would also refuse a late trade that a person opens on purpose, so the ask must save a
time as well. `TrustLimitsTest.anOfferThatWasToEndWithItsMonthIsNotSignedAfterThat` is expected to fail.

**Wrong guesses.** I took a forecast of a height for a time.
