# broker-6: the totals still called half-signed money free

**Found by** a model that tested the fix of [lone-5](lone-5.md) on real processes.

**How it showed.** After an open through a dead hub, `money` listed the lock and also counted it as free. Withdrawing that sum was refused.

**Cause.** The schema and the party both had `half_signed`, and the node did not copy one to the other. The fix's tests read the party's own summary.

**Fix.** `ViewMapping` sets it.

**Test.** `EveryFieldTest` requires that the node sets each field of a summary, a channel, a lease and a contract somewhere.

**Cost.** None.
