# review-6: a disk that 0.5.0 closed in good order was said not to have been

**Found by** a model that tried to break the fixes for 0.6.0 on real processes.

**How it showed.** `keys new-identity` refused it when its identity was lost.

**Cause.** 0.5.0 leaves no mark of a clean stop, so its disk cannot be told from a crashed one.

**Fix.** The refusal stays, as the safe side, and its message now gives both causes.

**Test.** None, since only the words changed.
