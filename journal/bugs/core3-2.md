# core3-2: an idle payee whose keepers' disks had failed still answered a ping

**Found by** a model that tested the fix of [path-3](path-3.md) on real processes, before 0.6.0 was released.

**How it showed.** The disks of two of an idle payee's keepers were full, or hung, for five minutes. A payment to it was signed at once, its
acceptance could not be saved, and the contract froze. No money was lost.

**Cause.** path-3 goes by whether the keepers answer, and an idle keeper answers without touching its disk.

**Fix.** A party that has had no write saved in this block or the last writes the contract's record again when it is pinged, so its answer waits for
that save. That also covers the node's own disk, and the two seconds that a node takes to miss a keeper, unless it saved just before.

**Test.** `UnsavedWaitsTest.aPaymentToAnIdleEndThatDoesNotKnowThatItCannotSaveWaitsUnsigned`, which failed without the fix.

**Cost.** A payment to an idle party takes one more save. Pings can make a party write in one block of two.

**Wrong guesses.** I first meant to have idle keepers write a pulse, as replicas do. But a keeper stops at a failed write, and an idle one with a full
disk can still answer disputes, which matters more. So an idle node still says that it is ready until something is written.
