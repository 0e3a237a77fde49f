# roam-6: a disk that hung was blamed on the ledger

A node whose writes hung said only that it waited for the ledger. `DiskProbe` now reports a write that waits for 15 s as `disk_stalled`, and such a copy gives
way to its standby. [The page of roam-5](roam-5.md) has the cause that they share, the test, and what is left.
