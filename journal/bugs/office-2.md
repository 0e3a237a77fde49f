# A blotter's quarter opened as one month

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** A row had `2028-04-01`, the tenor `Quarter` and the end `2028-06-30`. A forward for April alone opened.

**Cause.** Cells that were no period were passed over. The check of tenors and end dates was only in the curve's reader.

**Fix.** One check serves all files, by [the rule for cells](../file-cells.md). A longer tenor or a later end is refused, and an unknown tenor must be accepted by itself.

**Tests.** `BlotterImportTest.aCellThatSaysOtherTermsStopsItsRowEvenInAColumnOfFreeText`.

**Cost.** An unusual tenor needs `--accept-word` once.
