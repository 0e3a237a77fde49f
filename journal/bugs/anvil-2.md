# Deleting `operator.token` before a restored pair's first start left the old token in force

A model found it as it tried to break [rivet-6](rivet-6.md)'s fix, which had caused it. No release had it.

**Cause.** A folder noted its token only at its first start, so the new token was not known to replace one that was in force.

**Fix.** `restore` and `standby` note the token that they copy. It cost nothing.

**Test.** `TwoCopiesTest.aTokenThatIsDeletedBeforeARestoredPairsFirstStartIsRevoked`.
