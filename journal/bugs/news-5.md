# With `--index`, a curve was sealed without its bad rows

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** Rows with no route, or with an unquoted comma, were dropped. A portfolio was paid nothing of a move of $200,000.

**Cause.** It is [office-1](office-1.md).

**Fix.** The same.

**Tests.** `CurveFileTest.onlyAPlainPriceOfAnotherIndexIsLeftOut`.

**Cost.** None more.
