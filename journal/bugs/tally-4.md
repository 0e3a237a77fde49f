# A placeholder row hid the cancellations under it

**Found by** a model that tested [the fix for a second header](a-second-header.md) on real processes. No release had this bug.

**How it showed.** A blotter had a row with `tbc` for every figure, and under it the cancellation of a trade on offer. With `--skip-bad-rows` the cancellation
was skipped as bad, and the trade opened.

**Cause.** A line with no figure was taken for a header, and under it no cell could cancel.

**Fix.** A line that repeats a word among its required cells is no header. Under any other header a word such as `cancelled` still counts, as it does where
cells may have shifted, unless the id's heading is seen to have moved.

**Test.** `FailClosedTest.aPlaceholderDoesNotHideTheCancellationUnderIt` failed without the fix.

**Cost.** None is known. A placeholder with a different word in each cell is still taken for a header. A yes or a tick under it is reported as a bad row, and
cancels nothing.
