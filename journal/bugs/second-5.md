# second-5: entries of a new day were hidden after the audit disk was full over midnight

**Found by** a model that tried to break the fixes for 0.6.0 on real processes.

**How it showed.** `ListAudit` with `since_ms` left out the new day's entries for good.

**Cause.** After [oper-5](oper-5.md)'s fix a file outlasts its day while its writes fail, and a scan passed over a file by its own date.

**Fix.** A file is passed over only if the next one also began before that time.

**Test.** `AuditLogTest.aFileThatOutlastedItsDayIsReadForTheNext`. It failed with the fix undone.

**Cost.** A scan may read one more file.

**Wrong guesses.** None.
