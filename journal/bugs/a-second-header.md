# A row under a second header cancelled a trade by the first header's columns

**Found by** a model, by reading. Another showed it on real processes, as plumb-1.

**How it showed.** A blotter's first header had `cancelled` where its second had `confirmed`. A `yes` under the second cancelled its trade. That needs
`--skip-bad-rows`, since the second header's own line is bad.

**Cause.** Such a row is bad, but a cancellation counts even if its other cells cannot be read. So it was found by the first header's places alone.

**Fix.** Under another header, a yes cancels only if it and the trade's id have the same headings as under the first. Refusing every such cancellation would be
simpler, but would leave a trade on offer where the second header only adds a column.

**Test.** `GuardsTest.underAnotherHeaderARowCancelsOnlyByColumnsThatStayed` failed without the fix. On real processes, that import cancelled the trade before
the fix and not after it.

**A second form.** A header was known only if it had every required name. Under one that called the id `ref` and swapped the collaterals, a trade was entered
with $90,000 of collateral in place of $10,000. Now a blotter's line is also a header if all its required cells have different words and no figure.
`FailClosedTest.aSecondHeaderIsOneWhateverItCallsItsColumns` failed without that. A header that lacks a required name and has a digit or a gap among those cells
is still only a bad line.

**Cost.** A row with different words in place of all its figures makes the rows under it bad too. The first form of this fix caused [tally-4](tally-4.md).
