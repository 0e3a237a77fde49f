# quorum-6: a damaged audit file was converted in part

**Found by** a model that tested the upgrade from 0.6.0 to 0.7.0.

**How it showed.** With 512 bytes zeroed in a file of 120 entries, `ListAudit` gave 12. The file was renamed `.converted`, which the manual says may be
deleted, and the node reported nothing.

**Cause.** The reader took anything that was no entry for the torn end that a crash leaves, wherever it was.

**Fix.** `OldAuditFile` says what a crash can leave: the start of one entry, and then only zeros. Anything else is damage. A file is read to its end before
any of it is added. A damaged one keeps its name and raises `archive_incomplete`, and the log says where the damage begins. A file that gives a read error
is treated the same way. That used to throw at every pass, so that nothing else was converted or packed.

For a file that 0.7.0 has already cut, putting the whole one back did nothing: its last batch had the number of the shorter one, and was skipped as a repeat. Of two
runs with the same numbers, the one whose latest entry is later now wins.

**Options that lost.**
- To ask only whether bytes follow the bad entry. A damaged length can reach past the end of the file and swallow the later entries, so the remains must also look like one entry's fields.
- To convert what comes before the damage, or to seek the next entry behind it. A segment never changes, and with no checksum the entry at the edge of the damage may parse and still be wrong.

**What no reader can tell.** These files have no checksum. Zeros over a file's last sector look just like a crash, and a changed byte inside a text or a
number looks like an entry.

**Tests.** Four in `SegmentsTest` failed without the fix. The widest is `anAuditFileThatIsDamagedAnywhereBeforeItsEndWaitsUntilItIsPutBack`, which
tries four fillings at each offset.

**Cost.** Each old file is read twice. The sound entries of a damaged file are not shown until it is put back or cut short.
