# teller-21: an older file brought back a trade that was amended and then cancelled

**Found by** a model that tested blotters on real processes. It took no fault.

**How it showed.** Monday's file had a trade at $20,000, and Tuesday's amended it to $19,500. The trade was then cancelled, or expired. Monday's file was imported again and counted as an amendment.
The counterparty still had Monday's terms, so the trade was signed. A row that was cancelled and then entered on new terms could be amended back to the cancelled ones in the same way.

**Cause.** A row remembered only the terms that stood at a cancellation, and only a cancelled row was asked about them.

**Fix.** Every amendment remembers the terms that it replaces. None of them changes a cancelled row, or an expired one unless the import gives a lifetime. Once such a row has been entered again, a line with
the terms from before it ended is bad. It is not passed over, since the desk might then take a row that is still on offer for a cancelled one.

A row that has not ended can still be amended back, so the two kinds of terms must be told apart in the one list that 0.9.0 reads. The first of those that were only amended is written twice. Release 0.9.0 wrote no
entry twice, and asks only whether a cancelled row's list has some terms, so it reads the new rows rightly.

**Other options.** To refuse every return to earlier terms is simpler, but a desk could then not undo a wrong amendment. A new field would have left the bug in until edition 6.

**Test.** `BlotterImportTest.anOlderFileDoesNotBringBackATradeThatWasAmendedAndThenCancelled` and the three tests after it.

**Cost.** A row keeps its last 30 sets of terms, and forgets older ones. Release 0.9.0 kept the terms that it replaced [only for rows that had been cancelled](prover-1.md), so a file with others still counts as an amendment.
