# client-3: a token that ended during the wait gave "refused"

**Found by** a model that tested that part of 0.5.0.

**How it showed.** An unwind exited with 1 and no request id, and then happened.

**Cause.** `KeelrowClient` threw the refusal of a repeat as if it were final.

**Fix.** A repeat that is turned away is pending. Any failure of the command line while a request is out exits with 3 and prints the repeat. The repeat has its request id before any `--`, where it is still an option.

**Test.** `ExitCodesTest.aTokenThatEndsDuringTheWaitLeavesTheCommandPending`, and `LostAnswersTest.thePrintedRepeatIsTheSameRequestAfterTwoDashes`.
