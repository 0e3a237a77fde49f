# repeat-4: a pending command's repeat was refused under a weaker token

**Found by** a model that tried to break the fixes for 0.6.0 on real processes.

**How it showed.** A transfer was pending. Its repeat under a trading token was `FAILED` with `FORBIDDEN`, and the transfer was then paid.

**Cause.** The API refuses a role before the party sees the id, and that looked like the party's own verdict.

**Fix.** If the party has the id, that refusal is `PENDING`. Another party's token is told nothing, so under a given id the command line checks that
its token may read the party, and otherwise exits with 3.

**Test.** `ExitCodesTest.aRepeatUnderAnotherTokenIsNoRefusal`. It failed with the fix undone.

**Cost.** Such a repeat waits its whole time before it says that it is pending.

**Wrong guesses.** None.
