# appraiser-5: the check of a correction named the wrong price, and refused a file for the node's own

**Found by** a model that tested real processes. The day's C5TC was posted at $25,000, and then another index's file under its name. The refusal of the correction said to put back yesterday's $21,000.
A whole file that was posted twice was also refused, for the running month's price, which the node itself had added.

**Cause.** The message read the last curve that was past correcting, and not the one before the slip. The node knew its own price by working it out again from the values that count now, and a newer one had come to count.

**Fix.** The message names the price that was replaced, and then the earlier one if that differs, since either may be the right one. The node works its own price out as of the block in which that was posted.

**Left.** If a value comes to count in the few blocks between a curve's request and its posting, a correction of that curve is still refused for the node's price. It then needs `--confirm`.

**Tests.** `CurvePostsTest.thePriceToPutBackIsFirstTheOneThatTheSlipReplaced` and `aPriceThatTheNodeAddedIsNoDoubtThoughANewerValueHasComeToCount`.
