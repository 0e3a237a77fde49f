# herald-6: an unwind was signed at five times the interest that its approver was shown

**Found by** a model that tested release 0.8.0 on real processes. It was a lead before that.

**How it showed.** An unwind waited for a person, who was shown $2.30 of interest. A trading token accepted five times the rate. The approval was still
signed, though the unwind could then add $11.52.

**Cause.** Two places excused an unwind from being weighed again, because it once added no interest. Since caveat-4 its spare lease counts.

**Fix.** Both exceptions are gone, so every ask that waits for a person ends with `STALE` once it can cost more than was shown.

**Test.** `StepCostsTest.anUnwindIsNotSignedOnceItCanAddMoreInterestThanItsApproverWasShown`.

**Cost.** An unwind that release 0.7.0 showed with no interest, and that waits across the upgrade, must be asked for again. Excusing a saved interest
of 0 would have left the bug wherever the hubs lent for nothing.
