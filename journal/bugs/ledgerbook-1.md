# ledgerbook-1: A node whose syncs hang goes on paying, with no audit trail and no warning

**Found by** a model that tested real processes. It is open, and has no test yet.

**Status:** seen once, NOT repeated. A control held (40 of 40 entries) just before `ledgerbook_lib` was widened from `data` to the whole folder. With only `data`'s syncs hung it also held.

**Severity:** lost audit entries. **Takes:** a disk whose syncs hang, and then a kill.

**Promise:** S8, a crash loses at most the trail's last half second. O18, `audit_unsaved`.

**Steps.** Hang the syncs in a node's folder (a preloaded library). Transfer with an ADMIN token for 20 s. Wait 3 s, kill the node, mend the disk, start it.

**Got.** 25 of 26 `DONE` transfers have no audit entry, and there is no `gap` entry. `GetNode` and `status` said ready, with no problem, throughout. The keepers were well.

**Cause (by reading).** `SavedTrail.append` syncs the spool (`AuditSpool.add`) before `sendAll`. The thread that is stuck there is the only one that raises `audit_unsaved` (`Audit.sync`). `AuditLog.isBehind` goes by bytes (2 MB), not by age. Slow syncs should widen the loss likewise.
