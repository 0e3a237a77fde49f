# limit-7: a member whose history outgrew its place could no longer move its money

**Found by** a model that tested 0.7.0. A member with a quota of 5 MB filled its audit trail. Its keepers then refused every save, and were not ready.

**Cause.** History only grows, and it counted in full towards the point at which a keeper saves nothing more. The node had no warning, and went on adding
large commands to its trail when it was over its quota. It also learnt of that late, since a keeper counted records only once they had left its heap.

**Fix.** History counts for one quota at most towards a refusal, so a member always has one quota for its records. That also frees one that 0.7.0 had stopped
for its history. A keeper counts records as they are committed. The node warns at three quarters of its room. Over its quota it imports no blotter, and a token
that has added 1 MB to the day's trail can only look after what is open, settle and leave. A first version named the commands to refuse, and so let a loop of payments or imports fill the last quota. A guest's excess is [only a warning](member-5.md) at a keeper.

**Not done.** History still cannot be exported and dropped, which would be a new feature. A member that ignores the fault, and goes on renewing, or loops on the very
commands with which it would leave, can still fill its last quota. By arithmetic, 600 MB lasts nine days against such a loop of one token, and over a year against any other. Only a
higher quota then helps it. No bounded disk can take every later settlement while all history is kept.

**Tests.** `KeeperServerTest.aNodeIsWarnedEarlyAndStillSavesWhenItsHistoryHasOutgrownItsQuota`, `VaultTest.recordsCountTowardsTheQuotaBeforeTheyLeaveTheHeap` and
`AuditTest.overItsQuotaANodeKeepsItsTrailForCommandsThatMoveMoney` fail without the fix, and so does `overItsQuotaANodeImportsNoBlotter`. The script and its control hold.

**Cost.** A place can now take three quotas in place of two, so a keeper with a small disk offers a third fewer.

**Expected to fail.** `KeeperServerTest.aNodeThatIgnoredItsQuotaCanStillSaveInOrderToLeave` shows what is left. It asks the keeper's rule, and runs no member.
