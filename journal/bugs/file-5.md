# file-5: a new mark that named no party stayed pending

**Found by** a model that read the fix of [retest-3](retest-3.md). A test on a whole network then showed it.

**How it showed.** The operator's token sent a new mark that named no party. Another party with records on the node had over eight steps on that contract.
The mark was `PENDING` however often it was repeated.

**Cause.** `OtherParties` took any contract that files its marks for one that may have forgotten this mark, whatever the mark's age.

**Fix.** That counts only for a mark that is old enough to have been forgotten. A younger one would have a record.

**Test.** `RequestsOnNetworkTest.aNewMarkThatNamesNoPartyIsNotTakenForAnotherPartysForgottenOne` failed without the fix.

**Cost.** None.
