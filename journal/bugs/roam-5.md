# roam-5 and 6: a disk with no inodes raised no problem, and one that hung was blamed on the ledger

**Found by** a model, on real processes.

**How they showed.** With no inodes left a node stayed ready, and `restart` took it down until some were freed. A node whose writes hung said only that it
waited for the ledger.

**Cause.** `DiskSpace` took free bytes for proof that a file can be written.

**Fix.** Every few seconds `DiskProbe` makes a file of one byte and deletes it, on a thread of its own. A failure is `disk_full`, with the system's reason.
A wait of 15 s is `disk_stalled`. Either makes a standby unfit, and has a copy that serves give way.

**A trap.** The probe changes the time of its folder. A node whose data is being put back waits until nothing there changes, so it now looks only at files.

**Test.** `DiskProbeTest`.

**Not taken.** Java cannot count free inodes, so no `disk_low` comes first. The probe does not sync, which would add to the delay of the syncs that matter.

**What is left.** A disk that takes writes and hangs only in a sync is not seen. The node still writes `ledger-seen` on the thread that follows the ledger, so
only its keepers answer claims while its disk hangs.
