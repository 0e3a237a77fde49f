# review-4: a request that the node turned away was called pending

**Found by** a model that tried to break the fixes for 0.6.0 on real processes.

**How it showed.** `policy --distrust` on a node of 0.5.0 was refused for an unknown field, and exited with 3.

**Cause.** The command did not note an answer that came as an exception.

**Fix.** Under a new id such a refusal exits with 1. Under a given id an earlier try may exist, so it stays pending.

**Test.** None in the project, since it takes a node of the old release.
