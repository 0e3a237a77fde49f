# promise-2: a renewed blotter row was not counted

Found by a model that tested the product during the work on 0.6.0.

**How it showed.** A token with a limit of one cent renewed a $5,000,000 row for a year before it expired.

**Cause.** An import counted a renewal only if the row had already expired.

**Fix.** `TradeImport.commits` counts any row that may still open and whose terms, expiry or pricing height the import changes.

**Test.** `TokenCountOnNetworkTest.aRowThatIsRenewedBeforeItExpiresCounts`.

**Cost.** A token that imports a file with a lifetime every day has its open rows counted every day.
