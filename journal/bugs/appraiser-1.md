# appraiser-1: a slip that had been corrected was sealed into the next curve

**Found by** a model that tested real processes. A publisher posted 25,000 for 20,000, and put it right in the next day's file. That day's curve left out the running month, and its node added the month at
$25,000. A portfolio's seller paid $500,000 on a price that nobody had quoted.

**Cause.** [The fix of margin-4](margin-4.md) took the values that count. A slip goes on counting for four hours after its correction.

**Fix.** `LeftOutMonths` takes a date's last posting, and only once that counts. Until then the date has no value. If the curve was posted just before the correction, posting its file again is now refused
with the month's price and the one to put back. It used to do nothing in silence.

**Left.** A slip that stands for four hours and is not yet corrected goes into the curve, as it would go into a settlement. `post-curve` does not print the prices that the node adds, and `fixings curve` shows them.

**Tests.** `CurvePostsTest.aValueThatHasBeenCorrectedIsNotSealedThoughItStillCounts` and `aCurveThatIsPostedAgainAfterSuchACorrectionNamesThePriceThatHasTheSlip`.
