# A period of `11/01/2027` was November, whatever `--date-order` said

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** The price for the rest of January went to November, in a column whose other cells were read with their days first.

**Cause.** `Dates.month` took whichever order made a cell a month's first day.

**Fix.** `Row.period` reads such a cell in the stated order. With none, it is refused if another cell of its column shows the other order. If its other reading is within 31 days of today, two cells must show the order.

**Tests.** `CurveFileTest.aColumnOfFirstDaysIsReadInOneOrder`.

**Cost.** Around January, a file whose only month is written as `01/03/2027` must write it as `2027-03`.
