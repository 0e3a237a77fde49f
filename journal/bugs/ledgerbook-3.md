# A standby whose folder's disk was full said that it was ready, took over, and failed every call

A model that tested real processes saw it once. `data` was on a volume of its own, and a token had been made since the standby was.

**Cause.** By reading, each check of a token tried to write the file `tokens`, and threw. Nothing watched the room outside `data`, where `tokens`,
`audit-unsaved` and `blocks-seen` are.

**Fix.** Since [ledgerbook-2](ledgerbook-2.md), a change to a token holds whether or not that file can be written. `disk_low` and `disk_full` now go by
the fuller of the two disks. A standby with `disk_full` is not ready, so a switchover to it is refused, though it still replaces a copy that has
stopped. A serving copy with `disk_full` gives way to a ready standby, as in [twin-3](twin-3.md).

**Cost.** A node whose folder alone is full no longer answers `/ready` with 200.

**Test.** `DiskSpaceTest.aNodesOwnFolderCountsAsWellAsItsData`.
