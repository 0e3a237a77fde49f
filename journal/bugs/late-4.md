# late-4: a node whose records were restored under it still ended at once

**Found by** a model that tried to break the fix of [keep-2](keep-2.md) on real processes, before 0.6.0 was released.

**How it showed.** A backup was copied slowly over the `data` of a node that refused to start. The node ended as soon as a table was overwritten, and
its next start set the half backup aside as damaged. Nothing was lost.

**Cause.** `StartingWatch` reads the records in a thread of its own, and the exception that says they have been replaced ended that thread, and so the node.

**Fix.** The watch passes over such a read, and `StartAttempts` ends the node once the folder is at rest.

**Test.** `StartingWatchTest`, which failed without the fix.

**Cost.** The node answers no dispute from tables that have been overwritten, which it could not read anyway.

**Wrong guesses.** None.
