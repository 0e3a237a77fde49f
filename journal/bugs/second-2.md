# second-2: a row's offer outlived its month after the ledger had stood still

**Found by** a model that tried to break the fixes for 0.6.0 on real processes.

**How it showed.** The replicas were paused for 45 s just before a month's end. The row's offer then stood for that long past it, and opened at known
values.

**Cause.** [deal-7](deal-7.md)'s fix turned the month's end into a height once, and a stall brings that end to an earlier height. No pass was due
then.

**Fix.** The blotter watches the month that ends first, and makes a pass as soon as the ledger's time is past it. That also withdraws an offer that
0.5.0 made.

**Test.** `BlotterPassTest.aRowExpiresAtItsMonthsEndThoughNoBlockHasComeSinceTheLastPass`, which failed without it.

**Cost.** A contract's record has one more field.

**A node that is off.** It could still sign at its next start, before its first pass, since the party knew only the height at which an ask ends. A rule on
the terms alone would also have refused a late trade that a person opens on purpose. So the party now saves the time for which that height stood, and holds
to the ask only until the earlier of the two. `TrustLimitsTest.anOfferThatWasToEndWithItsMonthIsNotSignedAfterThat` failed without that.

**Wrong guesses.** I took a forecast of a height for a time.
