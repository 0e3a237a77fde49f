# ask-3: a file could mark a strip and one of its months in either order

**Found by** a model that read the code. A test on real processes then showed that such a file was sent.

**How it showed.** `bulk mark` took a row for a whole strip and another for one of its months, and said that both were marked. The month kept
whichever price came last.

**Cause.** Rows are sent together, and the check for a repeated row compared only equal months.

**Fix.** The later of two such rows is wrong, so nothing is sent. Sending them in order would not hold across a pending row and its repeat.

**Test.** `OwnIdsTest.aFileThatMarksAStripAndOneOfItsMonthsSendsNothing`, which failed without the fix.

**Cost.** Such a file must give each month its own row.

**Wrong guesses.** None.
