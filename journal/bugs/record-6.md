# record-6: `money` lost a pending withdrawal, and counted an installing stake twice

**Found by** a model that tested that part of 0.5.0.

**How it showed.** With the hub away, an open added $60,000 to the totals, and a withdrawal took $1,000,000 from them. No lock was listed.

**Cause.** A signed withdrawal left `free` and entered no other total. `installing` had the whole stake before any proxy held it.

**Fix.** A pending withdrawal stays in `free` and in its unusable part, `closing`, and is a lock until its expiry. `installing` has only what proxies hold. A
hub's budget still counts the whole principal. `money` also shows the fee reserve.

**Test.** `ReportsTest.theTotalsStayWholeWhileANeighbourIsAway`.

**Cost.** The row "In closing channels" is now called "Leaving channels".
