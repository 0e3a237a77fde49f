# A passing read error was reported as lost history

**Found by** a model that compared 0.7.0 with the system calls that it uses (library lead 6). The second place was found by reading 0.8.0.

| where | how it showed | cause | fix |
|---|---|---|---|
| A replica's archive | With no descriptor left, a replica said that no replica had a record. A waking party took that for a gap, and booked its money with no dates or references. | `RecordFrames.readWhole` took every `IOException` for missing data. | A file that is there but cannot be opened counts as a replica that did not answer, so the client asks again. |
| A node's archive of 0.6.0 | After one failed read, events were `EXPIRED` as lost until a restart. | `OldFiles` did not tell a failed read from bad content, and tried once. | It tries again in each pass, and reads that need the file get `NOT_READY`. |

**Tests.** `ArchiveFilesOfAReplicaTest.aFileThatCannotBeOpenedForAWhileIsNoGap` and `SegmentsTest.theEventsOfAnOldFileThatFailsToBeReadAreAwaitedAndNotLost`
failed before the fixes.

**What was not taken.** A replica could doubt a failed read of an open file too. But that is how a bad sector shows. Two replicas that lacked the same
record would each wait for the other for good, and neither would say that it is damaged. An old audit file is still tried once in each start, since
tokens' limits wait for the last day of the trail, and [one bad file once held up everything](quorum-6.md).

**Cost.** While an old file of events cannot be read, the node packs no new events. Its warning names the file.
