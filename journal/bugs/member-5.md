# member-5: a keeper that a member had left was never ready after its next restart

**Found by** a model that tested 0.7.0. A member swapped one keeper for another. After its next restart the dropped keeper waited for good for the others, which
no longer answer it about that log.

**Cause.** A problem of any one log made the whole keeper unready. That suited nodes in its config, whose operator can mend them. A guest could also cause
the faults `quota`, `disk_damaged` and `log_forked` at will.

**Fix.** `LogProblems` has one rule for all four: a problem that concerns only guests is a warning, and each names its nodes. So that a rolling restart still
waits for honest guests, a guest counts while it catches up after the start. That ends after ten minutes, or half a minute with nothing to fetch.

**Other options.** Peers could tell a dropped keeper that it is dropped. But a member may have left all four, or named keepers that never answer, so a time limit
is needed anyway.

**Tests.** `GuestsTest.aKeeperThatAGuestsKeepersNoLongerAnswerWaitsAWhileAndThenOnlyWarns` and `aGuestOverItsQuotaLeavesItsKeeperReady` fail if every log
decides readiness. The script and its control hold.

**Cost.** A keeper may be ready, with a warning, while it cannot vote for an honest guest. One that a member has left takes half a minute to be ready, and
keeps that place until its owner runs `keeper forget`.
