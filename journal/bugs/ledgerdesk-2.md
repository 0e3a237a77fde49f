# An index's first curve passed in the wrong unit

**Found by** a model.

**How it showed.** An index stood at $24 a tonne, and its first curve was sealed at $24,000 a tonne with no question.

**Cause.** A price was weighed against an earlier curve or the month before it, and the first price of an index has neither.

**Fix.** Such a price is weighed against the index's latest value. The later months follow from it, as before.

**Test.** `LedgerOutcomesTest.anIndexsFirstCurveIsWeighedAgainstTheIndex` failed before the fix.

**Left.** An index that has no value yet has nothing to be weighed against.
