# user-2: a change of trust that 0.5.0 had made was refused on its repeat

**Found by** a model that tested real processes as a desk would use them.

**How it showed.** `policy --trust` was done under 0.5.0. After the upgrade its printed repeat exited with 1 and `REQUEST_REUSED`, while the party was
trusted. `--distrust`, `--cap` and `--uncap` did the same.

**Cause.** 0.5.0 sent the whole list, and 0.6.0 sends the edit, so the node sees two requests under one id.

**Fix.** Under a given id these commands leave their mark with the node, as those do that work something out. If the id is in use without that mark,
the refusal exits with 3 and points to `keelrow policy`. The first request cannot be made again, since its list came from the state of that time.

**Test.** `OwnIdsTest.aChangeOfTrustThatAnEarlierReleaseSentAsAWholeListIsNoRefusal`, which failed without the fix.

**Cost.** Under a given id they take two more calls. Such a repeat does not learn its first outcome.

**Wrong guesses.** None.
