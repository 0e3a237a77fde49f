# repeat-2: a repeat exited with 1 once its name meant another contract

**Found by** a model that tried to break the fixes for 0.6.0 on real processes.

**How it showed.** `contract reject` was done, the reference was offered again, and the same command under a new token was refused with
`REQUEST_REUSED`.

**Cause.** Only a number that the command line had chosen counted as a guess, and not a contract that a name stood for.

**Fix.** Both do, so the repeat exits with 3.

**Test.** `ExitCodesTest.aRejectionsRepeatIsNoRefusalOnceItsNameMeansAnotherOffer`. It failed with the fix undone, once [it named the ask](../review-of-tests.md).

**Cost.** None.

**Wrong guesses.** None.
