# `backup` and its rehearsal passed a file that lacked a party's key

**Found by** a model that tested 0.10.0 on real processes, before its release. It is what [porter-3](porter-3.md) and [sifter-2](sifter-2.md) had left.

**How it showed.** `party.keys` lost a line, and the node restarted with `key_missing`. `backup` and `restore --check` both succeeded, and the restored node did not host the party.

**Cause.** Only a running node compared the file, and only with the keys that it had loaded. After a restart it also took the party out of `parties.txt`.

**Fix.** Both commands require a key for each name in `parties.txt`, whether or not the node runs. The genesis or the node's registration gives the party's public key, and otherwise the ledger
does. They refuse if they cannot know. The node keeps a name in that file for as long as the ledger lists the party there. `backup` also refuses a node that reports `key_missing`.

**Tests.** `BackupTest.aFileThatLacksAPartysKeyPassesNeitherABackupNorARehearsal` and `keysThatCannotBeCheckedAreNotBackedUp`.

**Cost.** The ledger must answer if a party was added by hand, and for a rehearsal of an earlier release's backup of a node that joined. A party whose key was removed on purpose must be taken
out of `parties.txt` too.
