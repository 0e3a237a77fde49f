# porter-4: a crash in `keeper use` left a first start that needed `recover`

**Found by** a model that read the fix of [limit-3](limit-3.md). With the new config and the old note, the node's first start was refused.

**Cause.** `keeper use` writes the config and then the note of a new log. It compared the note with the old config, so a repeat did not mend it either.

**Fix.** One rule goes by the keepers that the note names. `keeper use` applies it, and so does the supervisor before it starts any process. Writing the
note first would only have moved the gap.

**Test.** `InterruptedKeeperUseTest` leaves the files as that crash would, and starts real processes. It fails without the fix.

**Cost.** One read of a small file for each node when a machine starts.
