# A node whose volumes all failed to mount over a planned folder began a second log

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** The planned `data` of a node and its keepers was copied to volumes, which were mounted over it. After a transfer, all five restarted without
their mounts. The node was ready on an empty log, and a repeat of the request paid $50,000 again.

**Cause.** The leave to begin a log is `data/last-save`. The first start used up only the copy on the volume.

**Fix.** Once its log is open, and before it serves, a node writes an empty file beside its tokens, named for the log. A start that finds both that mark and a
leave takes the leave away, and so waits as on an empty disk. `BegunLog` has both steps.

**Test.** `RecoverTest.thePlannedDataUnderAMountPointBeginsNoSecondLog`.

**Cost.** The first start makes one more synced write. If the mark cannot be written, the node logs that and serves, since it may have money to defend.

**What is left.** If the volume covers the node's whole folder, with its config and keys, the mark goes with it. Beside four blank keepers, nothing on any disk
then tells that start from the first.

**Not taken.** A mark next to `data` would be on the volume too if `data` is a folder within it.

**Expected to fail.** `RecoverTest.aWholeFolderFromBeforeTheFirstStartBeginsNoSecondLog` shows what is left.

**Why a command alone does not close it.** The plan for 0.9.0 was that only a command creates a log. But a planned machine is started with `keelrow run`, which is
also what a boot runs, and a machine that has gone back is the same byte for byte. So either a planned network needs one more command after its first
`run`, or the witness must be off the machine, such as the ledger. Neither is built.
