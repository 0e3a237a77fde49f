# A month among other words was not compared with its row's

**Found by** a model, by reading.

**How it showed.** A price with the description `C5 Apr-35` was taken for a contract of March 2035.

**Cause.** Only a cell that was a period and nothing else was compared.

**Fix.** A period is looked for at each word of a cell, in the forms that were already known. Whole dates are stepped over. A cell may give a strip by
its first and last months.

**Test.** Nine cases of `PricesFileTest` failed before the fix.

**Cost.** A remark such as `rolled from Mar-35` now needs `--accept-column`.
