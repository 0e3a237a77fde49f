# member-4: `upgrade` skipped a node whose keys were on another volume

**Found by** a model that tested 0.7.0. A node of 0.6.0 had `node.keys` outside its folder. `upgrade` said "ready" but gave it no log key, and it never started again.

**Cause.** `Home.isNode` asked whether `party.keys` exists. So `backup`, `--as`, the agent and `keys encrypt` passed over such a node too.

**Fix.** It goes by the config's `role`. Only if the config cannot be read do the files decide, so that a command reports that error and does not say that there is no node.
`restore` no longer makes a link to satisfy the old rule.

**Tests.** `UpgradeRefusalsTest.aNodeWhoseKeysAreOnAnotherVolumeIsConvertedToo` fails without the fix. The script and its control hold.

**Cost.** A command that looks for a machine's nodes reads every config there.
