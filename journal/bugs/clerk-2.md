# clerk-2: a payee that had its keepers back before the ledger read a payment that had failed

**Found by** a model that tested on real processes.

**How it showed.** A payee's machine was cut off among payments. The payer settled alone, and its last payment failed. The payee then reached its keepers, which
saved that payment, and `GetContract` showed it as live until the ledger was back too.

**Cause.** A version counts once the keepers have it and no claim is in sight. Events checked both, and reads only the first.

**Fix.** `LateSaves` notes each contract that is saved over two thirds of a window after the ledger's last news. A read of it gets `NOT_READY` until the view is
current and its party has saved what that shows.

**Test.** `DefendedRecordsTest.aVersionThatWasSavedOutOfSightOfTheLedgerIsReadOnlyAfterItsNews` covers the new class, so it could not run on the old code.

**Cost.** The first read of each such contract waits for a summary. Until the ledger is back, lists that include one are refused.

**Other options.** Asking for a current view at every read would end all reads whenever the ledger stops. Holding the save back while the view is old would not
do, since a save that was sent in time can arrive late.

The tester's script held once after the fix.
