# desk-7: a strip's month that waited for a fixing told neither end

**Found by** a model that tested a desk's work of 0.5.0 on real processes.

**How it showed.** The publisher missed 30 January. No event came, and at the long-stop the date was left out for good.

**Cause.** `Maturities.tellOfDelay` fired once for a contract, at its last cut-off.

**Fix.** The rules name their parts, and each end wakes at each part's cut-off and says if that part waits, also on a frozen strip. The record's flag
became a count of parts in the same byte. The promise check now allows one such event for each long-stop of a contract, where it allowed one in all.

**Test.** `StripsTest.bothEndsAreToldOnceOfEachMonthThatWaits`.

**Cost.** One more visit and write of a strip for each month. A strip that 0.5.0 saved learns of its cut-offs at its first visit after the upgrade.
The stored count had a fault of its own (again-2.md).

**Wrong guesses.** None.
