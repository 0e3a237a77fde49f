# caller-5: two ditto marks joined two rows

**Found by** a model that tested 0.7.0.

**How it showed.** `bulk settle` settled one contract at the next row's price, $30,000 less, and passed over the next contract.

**Cause.** The guard looked for one line inside a cell with a whole row's separators. Between neighbouring rows they are split over two lines.

**Fix.** It counts over all the lines of a row's cells, against the header's width. It also refuses a row with a line break that has enough separators
for two rows in all, which covers quotes in different columns. Such a row was bad already, but `--skip-bad-rows` would have hidden the second.

**Tests.** In `FailClosedTest`, `twoStrayQuotesNeverJoinRows`, which tries quotes in the first, a middle and the last column, failed on the old reader. The finder's script holds on real processes, with and without its trigger.

**Cost.** A real remark of several lines with a row's worth of commas needs `--accept-line`.
