# A blotter's row opened though it named another index, counterparty or size

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** Rows with `P5TC` under `route`, another party under `cpty` and the remark `15 days` all opened.

**Cause.** Only files of prices compared names, and nothing compared a size in a remark.

**Fix.** By [the rule for cells](../file-cells.md), all files compare those columns, and a cell that is a size. A name under another heading is not understood, and so stops its row.

**Tests.** `BlotterImportTest.aCellThatSaysOtherTermsStopsItsRowEvenInAColumnOfFreeText`.

**Cost.** A `route` that describes its index in words needs `--accept-column`.
