# promise-6a: events came from before a `from_height` that was still ahead

**Found by** a model that tested that part of the newest code.

**How it showed.** Following the cursor with the same `from_height` gave an event of the present block.

**Cause.** The height was used only while the cursor was 0.

**Fix.** Every page of `ListEvents` and `WatchEvents` leaves out earlier blocks. A like lead was that `ListFixings` paged by a count, and so repeated entries
while a publisher posted. Its token is now the key of the next entry.

**Test.** `LostEventsTest.nothingComesFromBeforeAHeightThatWasStillAhead` and `FixingPagesTest`.

**Cost.** A page token of `ListFixings` from before the upgrade is refused.
