# recheck-3: a status such as "❌ Cancelled" no longer cancelled a row

**Found by** a model that tried to break the fixes for 0.6.0 on real processes.

**How it showed.** The row was bad, so with `--skip-bad-rows` the trade stayed on offer and opened.

**Cause.** The fix of promise-3 kept every symbol in a cell, and the words must match the whole cell.

**Fix.** A word that cancels counts beside any symbol. A tick or a trade mark beside another word is ignored. Any other symbol still makes the row
bad, as in `live ❌`.

**Test.** New cases of `BlotterImportTest`.

**Cost.** None.
