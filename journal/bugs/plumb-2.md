# Two forms of a total in euros raised no doubt

**Found by** a model that tested on real processes.

**How it showed.** A blotter's trades opened in dollars above `Total (EUR)`, if that line's sum of a column `cancelled` was 1. So they did above `Total: EUR
200000` in one cell, if a row came after it. `EUR` also passed under headings such as `Desk Collateral Ccy`.

**Cause.** The reader took the first line for a cancellation, and the blotter then dropped it as a total, so nothing read its words. A line of one cell was
never a sum. The headings counted as harmless for their word `desk`, `broker` or `route`.

**Fix.** Every line of sums speaks for all rows, by all its cells but the one that seems to cancel. One cell is a sum if it has a word such as `total`. No
heading that names a quote or a collateral is harmless.

**Tests.** In `FailClosedTest`, `aTotalThatSeemsToCancelStillSpeaksForAllRowsByItsOtherCells` and new cases of `aLineOfTotalsIsACaption` and
`aHeadingIsNotHarmlessForAPartOfItsWords` failed without the fix.

**Cost.** A caption with a word in doubt and the word `total` now stops the rows above it too, until its line is accepted.
