# caveat-10: `25-Dec-01` was read with its day first, whatever order was stated

**Found by** a model that tested 0.7.0.

**How it showed.** With `--date-order year-first`, three fixings of December 2025 were posted for 2001, 2002 and 2003. A forward paid $0 in place of $50,000.

**Cause.** `d MMM uu` was among the forms that `Dates` took to have one reading, so no order applied to it.

**Fix.** Every form with a short year now belongs to an order. With no order stated, such a date still has its day first, as spreadsheets write it.
But it is refused as ambiguous if its column's dates lie closer together when read year first.

**Tests.** In `FailClosedTest`, `aStatedOrderHoldsForAMonthsNameToo` and `datesThatSeemToStartWithTheirYearNeedTheirOrderStated` failed on the old reader. The finder's script holds on real processes, with and without its trigger.

**Cost.** `24-Mar-30` is refused under `--date-order month-first`. A file with only the same day of several years needs `--date-order day-first`.

**Not done.** Asking for the order of every such date would refuse a spreadsheet's usual export. So with no option, a file whose only date is
`26-Dec-25` is read as 26 December 2025.
