# roam-3: no option let a clean export in

**Found by** a model that tested release 0.8.0 on real processes.

**How it showed.** Sixteen exports were refused for a cell such as the trade type `Block`, the status `Signed` or a database's `f`. The easy way out was to
delete the status column, and its cancellations with it.

**Cause.** `RowKind` treated a word that it did not know as one that says no.

**Fix.** [`--accept-word` and saved layouts](../file-layouts.md). `t`, `f`, `NULL` and `$0.00` need no option. `--accept-column` lets in a market's volume.

**Tests.** `StatedLayoutTest` and `PricesFileTest.aSavedLayoutLetsInTheNextFileFromThatSource`.

**Not done.** A unit such as `USD/40ft` is still refused, with a clear message. A last line such as `(2 rows)` needs `--accept-line`.
