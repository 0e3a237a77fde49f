# ends-6: one flipped bit in the archive stopped every statement

**Found by** a model that tested that part of 0.5.0.

**How it showed.** Even a statement that needed no archive failed with `INTERNAL`.

**Cause.** Each statement read the oldest event, and an unreadable file threw an error that nothing turned into a gap.

**Fix.** `ArchiveFiles` treats such a file as lost events, and the problem `archive_incomplete` names it. A recent statement no longer starts at the oldest file.

**Test.** `LostEventsTest.aDamagedFileLosesOnlyItsOwnEvents`.

**Cost.** See [store-9](store-9.md).
