# gauge-5: a strip that the nodes settled by the index was shown as settled by agreement

**Found by** a model that tested this round's fixes on real processes.

**How it showed.** A quarter's later months were unwound, and its first matured. Both ends said "settled by agreement", at "a gain that no single price
gives", though nobody had asked or approved. The amounts were right. The fix of [caller-2](caller-2.md) brought this in, and it was never released.

**Cause.** The nodes settle such a strip by an ask, and every ask counted as an agreement. The report also waited for the empty months to mature.

**Fix.** The test that grants such an ask with no person, `DueOperations.isDue`, also names its outcome. The report looks only at months that have lots.

**Test.** `StripsTest.aStripEndsOnceEveryMonthWithLotsHasMatured` checks both ends' reasons, and failed before the fix.

**What was not taken.** An id of its own for that step would prove nothing, since the other end chooses its steps' ids.
