# A mark with no age that had long been pending could act twice

**Found by** a model, by reading, and shown in the simulator.

**How it showed.** A mark waited ten days for its other end. A repeat 80 days after its outcome was applied again, over later marks.

**Cause.** Such a mark has no lasting record. The record of its first try stands in for one, and its 90 days ran from that try.

**Fix.** That record is dated a window ahead. A mark that takes longer gets a record of its own, whose 90 days run from its outcome. So does one that was
signed before a restart, since its first try is no longer known. No format changes.

**Not chosen.** A lasting record for every such mark would double what they store. Renewing the first try's record from the API would miss an outcome
that comes after a restart.

**Test.** `LateOutcomesTest.aMarkWithNoAgeThatWasLongPendingIsRememberedFromItsOutcome` failed before the fix, with and without a restart.
