# The console did not open while the ledger was away

A model found it as it tried to break [scribe-1](scribe-1.md)'s fix, which had caused it. No release had it.

**Cause.** The console first lists the node's own parties, and that fix refused every `ListParties` from an old view.

**Fix.** Only a list of others' parties needs a fresh view. It cost nothing.

**Test.** `LatestCopyTest.butTheNodesOwnPartiesAreListedFromIt`.
