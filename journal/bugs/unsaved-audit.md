# A crash lost the audit entries that were made without a quorum

**Symptom.** Before 0.7.0 was released, the audit trail moved from a node's files to its keepers. Entries that waited for a quorum were only in memory.
A crash lost them all, where 0.6.0 lost half a second at most. Those are the entries that say who tried what during an outage.

**Fix.** Each batch is first synced to a file in `audit-unsaved`, which is deleted once the batch is saved. A start sends whatever is left. The wait for a
save had also held back later entries for 2 s, and no longer does.

| how a start knows that a file is already saved | verdict |
|---|---|
| By the batch's number in the trail | A standby may have used that number since. |
| By comparing entries | The batch may be in a segment that this disk lacks. |
| By the run's epoch | A node that waits for its keepers makes entries, and has no epoch yet. |
| **By a receipt in the same atomic write** | Built. It is one record of about 20 bytes for each run that made entries, and is kept for good. |

**Tests.** Three cases of `SegmentsTest` failed while a start ignored the files. In one run on real processes, a node took three commands while all its
keepers were paused, and was killed 0.6 s after the last answer. The trail then had each of them once.
