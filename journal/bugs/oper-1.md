# oper-1: a backup from the middle of a change of identity began an empty log

**Found by** a model that tested the operator's tools during the work on 0.6.0.

**How it showed.** An operator backed up a node when `keys new-identity` said to, and lost the machine before the node had started under the new
identity. The restored node was ready with no contracts.

**Cause.** Only `next-identity.pem` said that a change was under way, and only `previous-identity.pem` had the old key. The manual's backup has neither.

**Fix.** Until the change ends, `identity.pem` itself holds the old identity, or says that it is lost. The node and the command make the other two
files again from it (`IdentityFiles.recoverChange`). So a restored node catches up under the old identity, or has its disk checked as for a lost one.

**Test.** `ProceduresTest.aBackupOfTheNewIdentityAloneBringsBackANodeThatWasLostInMidChange`.

**Cost.** During a change the file has one more block, and a backup from then holds the old key too.
