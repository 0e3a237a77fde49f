# porter-3: `backup` reported success with damaged keys, and `restore` never brought the node back

**Found by** a model that tested the code for 0.8.0. It zeroed `log.id`, `identity.pem` or `party.keys` under a running node, made a backup, and lost
the machine. With the first two, `restore` would not even give the party's keys, which were whole.

**Cause.** `backup` copied bytes, and its rehearsal read only the config. `restore` deleted its draft at any error.

**Fix.** `Backup.check` reads the keys, identity, resources, genesis, tokens, certificate and jars with the readers that a start uses. `backup` refuses
if one is damaged. `restore` derives `log.id` from the keys. From an earlier backup with another damaged file it writes the folder, names that file, and
starts nothing. It also links `party.keys` to keys that the config keeps elsewhere, without which commands did not take the folder for a node's.

**Tests.** `BackupTest.aDamagedFileIsNotBackedUp` and the four after it fail without the fix. None damages a certificate or a jar.

**Cost.** A node with a damaged `identity.pem` has no new backup until that is replaced.

**What is left.** A signing key has no checksum, so one hex digit that turns into another still passes. Only the ledger could tell.
