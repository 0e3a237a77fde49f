# The new command line said that a running node of 0.8.0 could not be reached

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** `positions` and `profit` exited with 4 against a sound node of 0.8.0, so a script would repeat them until the upgrade.

**Cause.** A node answered a call that it lacked with a bare 404, and the command line took that for a proxy's page.

**Fix.** A node now refuses such a call with `INVALID` and its release, which every client reads. After a bare 404 the command line tries `GetNode`. If a node answers that, it says that the
node's release is too early, and exits with 1.

**Tests.** `ScriptedNodeTest.a404MeansAnEarlierReleaseOnlyIfANodeAnswersThere` and `LatestCopyTest.aCallOfALaterReleaseIsRefusedAsANodeRefuses`.

**Cost.** None.
