# disk-5: a copy of a node's disk passed as stopped in good order, though it lacked confirmed payments

**Found by** a model that read the fix of [disk-4](disk-4.md). Another model then showed it on real processes.

**How it showed.** A node lost its identity and its disk, and went on under a new identity from a copy of `data`. It was ready without a confirmed
payment of $50,000. Three kinds of copy did that:

- A slow one that read the mark before a start, and the records after it.
- A slow one that read the records while the node ran, and the mark after its stop.
- One made during the start that changed the identity, which keeps the mark so that it can be repeated.

**Cause.** The mark was an empty file, so it vouched for any records beside it. And the keepers' last epoch was compared with the last one that the
disk had noted, which a start notes before it has saved anything.

**Fix.** The mark names the position at which the log ended, and counts only for records that end there. The keepers' last epoch is compared with
that position's. All three copies are now refused, and a copy of a stopped disk still starts.

**Tests.** `ProceduresTest.aSlowCopyOfADiskDoesNotPassAsStoppedInGoodOrder`, and
`NodeStartTest.aDiskThatWasCopiedDuringAChangeOfIdentityIsOldThoughItKnowsTheLastEpoch`. Both failed before.

**Cost.** If a start has begun to catch up under the previous identity, and that identity is then taken away, the disk needs `accept-loss`.

**Wrong guesses.** The plan was to put only the epoch in the mark. That would have let the second kind through, since its records are of that epoch.
