# `post-curve --index` dropped rows, or posted another column

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** A file named each route only on its first row, and the later months kept their old prices. Under a second header with swapped columns, the previous close was posted. Both exited with 0.

**Cause.** `CurveFile` skipped any line without a wanted index before it checked that line, and `Sheet` looked for a renamed header only in blotters.

**Fix.** A line is left out only if it has the shape of a row, lies under the first header, and names another index and no wanted one. It is then listed. Every kind of file has the test for a second header. An exact repeat of the header is skipped.

**Tests.** `CurveFileTest.onlyAPlainPriceOfAnotherIndexIsLeftOut` and `whatIsLeftOutIsListed`.

**Cost.** A sheet with merged cells must be filled in, and a caption needs `--accept-line`.
