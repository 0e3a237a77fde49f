# wild-6: a backup was locked with the secret of the machine that it should outlive

**Found by** a model that tested 0.7.0. With `KEELROW_PASSPHRASE_FILE` set, `backup` asked nothing, and the member's usual passphrase did not open the file.
`restore` refused a sound backup without asking.

**Cause.** One variable stood for two secrets: that of the machine's keys, and that of the backup.

**Fix.** `backup` takes its passphrase only from `--passphrase-file` or the terminal. `restore` asks at a terminal too. With no terminal it still
takes the variable, since a wrong guess there loses nothing and scripts rely on it.

**Other options.** Saying which secret was taken would have satisfied the report, but a scheduled job's output is read by nobody. Trying the variable
first and then asking needs a second path through decryption, and gains only one prompt.

**Test.** `BackupTest.theMachinesOwnSecretLocksNoBackupUnasked` fails without the fix. Only the report's script covers the terminal, and it holds.

**Cost.** A script that ran `backup` with only the variable now exits with 2, and must give `--passphrase-file`.
