# user-5: `keys new-identity` kept a leaked identity after a restore

**Found by** a model that tested the operator's tools before 0.6.0 was released. The fix of [oper-1](oper-1.md) caused it.

**How it showed.** A node was restored from the backup that an earlier `keys new-identity` had asked for, and the command was run because that identity
had leaked. It took the run for a repeat, and every step passed with the leaked identity still in use.

**Cause.** Such a backup says that a change is under way, and cannot know that it has ended since.

**Fix.** Before a repeat the command asks the keepers. If two have a log of that identity, it ends the old change and makes a new one. If they do not
answer, it keeps the identity as before, and says to run it again after the steps if that one has leaked too.

**The same mistake elsewhere.** A backup from two changes ago was also taken for a repeat, which would have listed its identity again and brought back
its old log. The command now refuses if the ledger lists an identity that the change does not know.

**Test.** `ProceduresTest.aBackupFromAChangeThatHasEndedIsNeverTakenForTheNextIdentity`, which failed before at the first of these.

**Cost.** A repeat waits up to 5 s for each keeper that does not answer.
