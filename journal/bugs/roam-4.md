# roam-4: April's price settled a quarter, and March

**Found by** a model that tested release 0.8.0 on real processes.

**How it showed.** With the month under `expiry_month`, `bulk settle` settled 90 lots of a strip at one month's price, and `fixings post` took a future's
price as a day's value.

**Cause.** Only cells under listed headings were compared with the row's terms.

**Fix.** `Row.mustNotName` [tests every other cell](../file-layouts.md#cells-that-name-another-month-index-or-counterparty), in blotters, prices and fixings.

**Tests.** `PricesFileTest.aRowMustFitItsContract` and `aFixingMustBeTheDollarValueOfItsDate`.

**Cost.** A column with another period for a good reason, such as a budget's year, needs `--accept-column`.
