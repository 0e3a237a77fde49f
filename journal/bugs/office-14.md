# Rows with the remarks `subs failed` and `declined by client` opened

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** Four such rows opened, with $520,000 of each end's collateral.

**Cause.** A remark passed unless it had a word from a list.

**Fix.** By [the rule for cells](../file-cells.md), a remark stops its row unless it is understood or accepted. An import lists those that it ignored.

**Tests.** `BlotterImportTest.aRemarkThatIsNotUnderstoodStopsItsRowAndIsListedOnceAccepted`. The script of [caller-6](caller-6.md) has the remark `via José` in its clean file, so it was ported to accept that column's text.

**Cost.** A blotter with remarks needs one layout.
