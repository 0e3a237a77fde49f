# core3-3: an end had the event of a step that had failed

**Found by** a model that tested the party on real processes, before 0.6.0 was released.

**How it showed.** An end lost its keepers just as the other's signature on a settlement came, and the contract froze at the version before. When the
keepers were back, its events said for good that the contract had settled at a gain of $50,000. Payments and opens did the same. The money was right.

**Cause.** A step's event was noted in the batch that completed its version. Replies waited for the version to count, and events did not.

**Fix.** The contract's record keeps those events (`UntoldSteps`), and `StepEvents` notes them once their version counts, or drops them if a freeze
kills it. A reply waits for its event's save. An overtaken proposal that stands now has its events too.

**Test.** `UncountedEventsTest`.

**Cost.** Each end saves once more for every open, payment, unwind, move and settlement, and the reply comes one save later. Marks are as before. In
`LeaseWorkTest` an open takes 45 writes in place of 43, and 22 round trips in place of 21.

**Wrong guesses.** A later event that took the first back would have cost nothing. But a program that books from events would have acted by then.
