# oper-5: the audit trail repeated entries after its disk was full

**Found by** a model that tested the operator's tools of 0.6.0 on real processes.

**How it showed.** After the trail's volume had been full for a moment, `ListAudit` had 56 opens as done for 49 contracts.

**Cause.** After a failed write the whole batch was written to a new file, and the entries that had reached the old one stayed there.

**Fix.** A retry writes the batch again at the place where it began, in the same file.

**Test.** `AuditLogTest.whatAFailedWriteLeftOnTheDiskIsNotShownTwice`, which failed without it.

**Cost.** A file that can never be written again is left only at a restart, or when it is removed. Until then `status` says `audit_unwritable`.

**Wrong guesses.** Cutting the old file back and going on in a new one would have repeated entries for a reader between two pages.
