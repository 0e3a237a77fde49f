# books-2: an end that could not save still repeated its approval

**Found by** a model that tried to break the fix of [core3-2](core3-2.md) on real processes, before 0.6.0 was released.

**How it showed.** An end approved a settlement while the asker was stopped, and then lost two keepers. The asker started, repeated its request, got
the grant from memory and signed. The contract froze. No money was lost.

**Cause.** Any mail about the contract counted as a sign of life, but only the answer to a ping waited for a save.

**Fix.** Only a ping, a grant and an acceptance count, and an idle party writes before it repeats any of those (`Unanswered.showItSaves`).

**Tests.** `UnsavedWaitsTest.anEndThatCannotSaveDoesNotRepeatItsApproval` and `anEndThatCannotSaveDoesNotRepeatItsAcceptance`, which each failed without
the fix.

**Cost.** One write for such a repeat.

**Wrong guesses.** To write before all of a contract's mail would make every request that waits for a person write at each repeat.

**What is left,** by reading. Mail has no date. A grant that waits in its sender's queue while the asker is stopped still counts when it arrives, if
the asker has just saved. That is part of [read-12](read-12-freeze.md)'s known issue.
