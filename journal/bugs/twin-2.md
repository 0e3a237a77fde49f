# `recover` never got a standby to serve

Two models that tested 0.7.0 found it, and the other named it [quorum-3](quorum-3.md). The serving copy was lost with one or two keepers. `recover` at
the standby saved its decision, and the standby went on advising `recover`.

**Cause.** The decision names the keepers' last entry, and counted only once the disk had reached that. A standby puts an entry on its disk only when
a later one shows it saved, so it stayed one short for good.

**Fix.** A copy whose decision lies beyond its disk starts, and the start reads the rest. The start's own test of the decision is unchanged, so this
cost nothing.

**Test.** `TwoCopiesTest.aStandbyIsRecoveredAfterAPowerCut`.
