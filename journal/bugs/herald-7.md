# herald-7: `issuer return` took an open redemption for ended, behind 1,000 older ones

**Found by** a model that tested release 0.8.0 on real processes. It was a lead before that.

**How it showed.** With 1,008 redemptions open, the repeat of a replaced order to return the newest exited with 5, and said that the money had gone back or been paid out.

**Cause.** The command took a redemption that was missing from the ledger's list as ended, and that list stops at 1,000.

**Fix.** A query that names a redemption always gets it, if it is open.

**Test.** `IssuersTest.aSignerSeesItsOwnRedemptionsHoweverManyOlderOnesWait`.

**Cost.** None. It is a query, so no block changes.
