# client-8: a refused file of fixings was posted in part

**Found by** a model that tested that part of 0.5.0.

**How it showed.** 5,000 values were posted, and the command exited with 1.

**Cause.** Each part was checked only when its turn came.

**Fix.** A file of more than one part is first checked whole by the party (`check_fixings`), for slips and for its price. The checks go in slices of
whole indexes, and each carries the cost of those before it. They have request ids, so a repeat hears the first verdict and a changed file is refused.
A later part can still fail if the account is spent meanwhile or the ledger does not take it. The command then says so, and exits with 5.

The command also said "Posted 22 values" when none had changed. It now says that the ledger has them.

**Test.** `ExitCodesTest.aLongFileOfFixingsWithALateSlipPostsNothing` and `aLongFileThatTheAccountCannotPayForPostsNothing`.

**Cost.** A long file is sent twice, needs a node of 0.6.0, and may have at most 10,000 values of one index.
