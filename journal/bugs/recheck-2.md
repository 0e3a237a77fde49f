# recheck-2: a row that was cancelled as a duplicate kept its offer

**Found by** a model that tried to break the fixes for 0.6.0 on real processes.

**How it showed.** 0.5.0 had saved one trade id in two Unicode forms, and the desk had cancelled the second. After the upgrade both rows were
cancelled, and the first one's offer still opened the trade.

**Cause.** The fix of known-10 let the later row stand even if it was cancelled, and cancelled the other without withdrawing its offer.

**Fix.** A row that is not cancelled stands before one that is. A replaced row is cancelled through the matching, which withdraws its own offer, or
says that it opened.

**Test.** `BlotterPassTest.aDuplicateThatWasCancelledDoesNotCancelTheRowThatWasKept` and `TradeMatchingTest.aReplacedRowWithdrawsOnlyItsOwnOffer`.

**Cost.** None.
