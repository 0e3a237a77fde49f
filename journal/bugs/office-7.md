# A row under a renamed header opened with its collaterals swapped

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** With `--skip-bad-rows`, a second header with one blank heading was one bad line. The row under it went by the first header.

**Cause.** A line was a header only if every required cell had words and no digit.

**Fix.** A line may be a header if it repeats two headings, or has different words and no figure where a row has its terms. Any other line that is no row stops the rows under it too, until it is accepted.

**Tests.** `BlotterImportTest.nothingIsEnteredUnderALineThatIsNoRow`.

**Cost.** `--skip-bad-rows` no longer enters the rows under a caption, or under a row with no figures.
