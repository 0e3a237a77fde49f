# ledgerbook-3: A standby whose folder's disk is full says that it is ready, takes over, and fails every call

**Found by** a model that tested real processes. It is open, and has no test yet.

**Status:** seen once, NOT repeated. Its control held.

**Severity:** hang. **Takes:** `data` on a volume of its own, a full disk under the rest of the standby's folder (tmpfs), and a token made since the standby was.

**Promise:** O21 (a process stops at its first failed write), T6, T8, O17.

**Steps.** Add such a standby. Create a token. Fill the folder's disk. Switch over.

**Got.** `status` said "ready to take over", with no `disk_full`. For 30 s after the switchover no transfer got `DONE`. At the new copy `GetNode`, `Execute` and `SwitchOver` then gave a bare HTTP 500 to the operator's token, so the operator cannot switch back.

**Cause (by reading).** Every `Tokens.authenticate` runs `TokenRecords.applyOnce`, whose `Tokens.adopt` must write `tokens`. That throws, `caughtUp` stays false, and the process lives on. `DiskSpace` watches only `data`, though `tokens`, `audit-unsaved` and `blocks-seen` are outside it. With one disk for both, the standby exits as promised (tried).
