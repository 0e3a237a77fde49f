# client-8: a refused file of fixings is posted in part (open)

**Found by** a model that tested that part of 0.5.0.

**How it showed.** 5,000 values were posted, and the command exited with 1.

**Cause.** Each part is checked only when its turn comes.

**Fix.** Any command that fails after a part is done now says so, and exits with 5. The whole file is still not checked first.

**Test.** `ExitCodesTest.aLongFileOfFixingsWithALateSlipPostsNothing` is expected to fail.
