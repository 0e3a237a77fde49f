# exit-9 = stress-3: many contracts mature with their other end away, and the node dies after each start

**Found by** two models, which tested exits and heavy load on 0.5.0.

**How it showed.** With 30,000 or 40,000 unanswered settlements, the node died one window after each start, with `a batch of 18098147 bytes in 40706
writes is over the limit`. It sent no claim.

**Cause.** `ContractMachine.atBlock` had one flush advance every contract whose proposal was overdue. After a start all their waits end in the same
block, so each claimed in that flush, and the batch passed the log's 12 MB.

**Fix.** A batch of any size is now saved [in instalments](exit-7.md), and the script held with that alone. A flush still holds all its writes in
memory, so the overdue contracts now also take turns, 4,096 to a flush.

**Tests.** Those of exit-7, and `LargeBatchesTest.aBookWhoseProposalsAreAllOverdueIsWorkedThroughOverSeveralFlushes`.

**Cost.** None beyond exit-7's.
