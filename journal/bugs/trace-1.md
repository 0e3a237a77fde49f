# trace-1: a lease that closed after its deadline showed too early an end for its interest

**Found by** a model that checked a record of clients' requests under faults, on real processes, before 0.6.0 was released.

**How it showed.** A whole path was paused past a lease's deadline. The first end drafted a renewal, and settled before the hub was back. The close paid
for that renewal, as it should, but `interest_through` was the old deadline. The payer's own sum came to $143.58, where it had paid $200.91.

**Cause.** The API kept `interest_through` within the last complete term, though a renewal that never completed can run beyond it.

**Fix.** If the close pays any hub more than that whole term could, `interest_through` is the close's own height.

**Test.** `ViewMappingTest.interestRunsPastTheDeadlineOnlyIfAnUnfinishedRenewalWasPaidFor`, which failed without the fix.

**Cost.** None. No money moved wrongly, and no record changed.

**Wrong guesses.** None.
