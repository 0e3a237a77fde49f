# ops-10: after a full disk, `status` called a serving node down

**Found by** a model that tested the operator's tools of 0.5.0.

**How it showed.** The supervisor started a node just before a full disk got room again. The node served, but `status` called it down for the rest of its life,
and `restart` refused it.

**Cause.** The supervisor wrote the `pid` file once, through a draft that needed a new block, and never tried again.

**Fix.** It overwrites the file in place, which needs no room, and tries again at each tick until that has worked or if the file has gone. `PlainFiles.write`
now also deletes its draft when it fails.

**Test.** `RestartsTest` blocks the file while the node is started again. `PlainFilesTest.aWriteThatFailsLeavesNoDraft` has the draft.

**Cost.** None.

**Taken along.** `status` threw on a machine whose only process was retired, and failed as a whole if one `identity.pem` was missing. It showed an unrelated log
line for a bad `jvm.toml`, and TOML that was nested 5,000 deep killed the supervisor. A wrong file is now the fault `cannot_start` of its own process, and no
exception from one process ends the supervisor. `RestartsTest` and `ProcessConfigTest` have these.
