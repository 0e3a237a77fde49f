# chaser-4: a replaced operator's token worked again after a takeover

**Found by** a model that tried the journal's open leads on real processes of 0.9.0.

**How it showed.** Two of a node's keepers hung. The operator deleted a leaked `operator.token`, and found a new token in the file. The node then died, and at its
standby the leaked token transferred $50,000. Nothing had said that the replacement was not saved.

**Cause.** The new file is the only answer that a deletion gets, and `TokenRecords.keepOperator` wrote it before it saved the revocation.

**Fix.** The new file is written only once the revocation is saved. The deleted token still stops at once at that copy. A copy with a standby that starts
without the file follows the same rule, so it does not write one as it comes back to stand by. Until then it reports `token_unsaved`, which says to delete the file
at the copy that serves.

My first plan wrote the file at every start, and had the standby warn while the log still had the old token in force. A standby cannot read its records,
and the file would again have said what was not so.

**Test.** `OperatorFileTest`.

**Cost.** While its keepers are away, a node whose file was deleted has no operator's token. A standby whose file was deleted has none until it serves.
