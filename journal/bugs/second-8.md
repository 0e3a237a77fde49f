# second-8: an emptied audit file made the list fail

**Found by** a model that tried to break the fixes for 0.6.0 on real processes.

**How it showed.** After a file had been emptied to make room, `ListAudit` failed with `INTERNAL`.

**Cause.** A file with no header counted as one of another version.

**Fix.** An empty file is passed over.

**Test.** `AuditLogTest.aFileThatWasEmptiedHidesNoLaterOne`. It failed with the fix undone.

**Cost.** None.

**Wrong guesses.** None.
