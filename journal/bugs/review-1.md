# review-1: a printed repeat exited with 1, and its command then happened

**Found by** a model that tried to break the fixes for 0.6.0 on real processes.

**How it showed.** The repeat's token had expired, so it was refused before it reached its request. The other end then approved the unwind.

**Cause.** The exit code was judged only by what the same run had sent.

**Fix.** A run whose request id was made by the command line is a repeat. Until the node has answered for that id, what would be a refusal exits with
3.

**Test.** `ExitCodesTest.aPrintedRepeatThatCannotReachItsRequestIsNoRefusal`.

**Cost.** A script's own ids are not covered, which is part of client-6.

**Wrong guesses.** Treating every given id so was dropped, since a script's first try with a mistyped name would then be pending for good.
