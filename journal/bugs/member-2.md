# member-2: a backup with absolute paths in its config could not be restored

**Found by** a model that tested 0.7.0. `backup` reported success, and `restore` on a new machine failed with "no such file" and left no key.

**Cause.** Two places decided where a file is. `backup` stored each by its name within the node's folder, and the config's text as it was. `restore`
rewrote four keys of that config, and left the identity, keys, tokens and TLS files at the lost machine's paths. On the same machine it would even have
encrypted the live keys.

**Fix.** `Restoration.writeConfig` points every path of the config at the restored file, before anything reads through it, and drops the old
`archive`. A backup of 0.7.0 does not say which folder it came from, so a path is matched by its end: the node's name, and then a stored file's name.
The longest such name wins. `backup` now reads its file back and runs that same step in a scratch folder, and deletes the file if that fails.

**Other options.** Rewriting the config when the backup is made is simpler, but helps no backup that exists. A whole trial restore would prove more,
but it writes the identity to a second place and asks the network.

**Tests.** `BackupTest.absolutePathsLeadToTheRestoredFiles`, and `aBackupOfRelease07Opens` on a file that 0.7.0 wrote. Both fail without the fix.

**Cost.** `backup` derives its key twice.
