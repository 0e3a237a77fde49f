# A keeper on a new disk could say that it had the history before it had any

CI found it at a load of 400 on 32 cores, when `KeeperHistoryTest` failed once.

**Cause.** A keeper looks for a log's segments in its uncommitted entries and in its records. An entry leaves the first when it is committed, and another thread
adds it to the second some time later. In between, the list looked whole. For a guest's log, a keeper that has once caught up only warns of missing history, so
it could be ready too soon.

**Fix.** `Vault.commitsShown` says when the records show all that was committed. A keeper has not caught up before that, and its report of problems waits for
it. That wait is at most a second, so that a long backlog does not silence `status`. Behind a longer one, a report can still miss a segment that was just
listed.

**Test.** `KeeperHistoryTest.aKeeperHasNotCaughtUpWhileItsRecordsLagItsLog` holds that thread up.

**Cost.** Catching up ends one tick later.

**Not taken.** Waiting for that thread on the loop is simpler, but a guest could then hold up everyone's saves.
