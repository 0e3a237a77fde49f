# desk-4: trust sold at $0 when the asker chose a coarse rounding step

**Found by** a model that tested a desk's work of 0.5.0 on real processes.

**How it showed.** With the index at $2,000, a trusted party asked to buy at $0 with a step of $4,000.01. Trust opened it, and the seller lost its
whole limit when the index rose by a dollar.

**Cause.** The band was built around the published price after rounding by the asker's own step, which gave 0. `mayOpenUnseen` looked only at the
waits.

**Fix.** Trust opens only the usual terms: a step of one cent, a month's weekdays, the usual waits, and a month that the publisher has not posted to
its end. For contracts that a person opened with a coarse step, a price must now also be near the unrounded average. A person who is asked to open one
gets a warning that names the step.

**Test.** `LateAndWrongValuesTest.termsByWhichTheAskerPicksTheSettlementPriceNeverOpenUnseen` and `aCoarseStepDoesNotMoveTheBandAwayFromTheIndex`.
Tests in which trust opens a forward now give it a month's weekdays.

**Cost.** Opens with a step or with chosen dates wait for a person, unless `trust_any_price` is set.

**Wrong guesses.** "Worth to you" was first thought wrong too. It says what happens if the index stays where it is, and that is right with the
rounding, so it stays and the warning was added.
