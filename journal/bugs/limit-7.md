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

**A second attempt,** for 0.10.0, found no rule. We measured by how much each entry's seal said that a real node's records had grown. A settlement added 1,290 bytes in 11 entries, of which 6 grew.
A transfer out added 470 bytes, and a stranger's transfer of one cent added 79. No rule below was built.

| rule | why it fails |
|---|---|
| A full keeper takes the saves that do not grow | The first entry of a settlement and of a transfer both grew. A log has no gaps, so one refused entry also stops all later ones. |
| A full keeper takes the saves that are for leaving | It cannot read them. It would have to take a node's word, and so any node could fill its disk. |
| The node sets room aside for leaving, and refuses all other commands | It cannot refuse what others do. Each transfer to it is an event that it must keep, so a stranger can use up any reserve. That only moves the day. |
| A full keeper grants a little more for each day or restart | The same events use that first. With no end to it, a place is no longer bounded. |
| A full node keeps no events or audit trail | This one would work, but it loses records that cannot be made again, and moves money with no trail. |

So a bounded place, a whole history and a node that can always save cannot all hold. Letting an operator export history and drop it would end the conflict, and is a new feature.

**Tests.** `KeeperServerTest.aNodeIsWarnedEarlyAndStillSavesWhenItsHistoryHasOutgrownItsQuota`, `VaultTest.recordsCountTowardsTheQuotaBeforeTheyLeaveTheHeap` and
`AuditTest.overItsQuotaANodeKeepsItsTrailForCommandsThatMoveMoney` fail without the fix, and so does `overItsQuotaANodeImportsNoBlotter`. The script and its control hold.

**Cost.** A place can now take three quotas in place of two, so a keeper with a small disk offers a third fewer.

**Expected to fail.** `KeeperServerTest.aNodeThatIgnoredItsQuotaCanStillSaveInOrderToLeave` shows what is left. It asks the keeper's rule, and runs no member.
