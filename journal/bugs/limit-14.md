# limit-14: a restore wrote encrypted keys in clear

**Found by** a model that tested 0.7.0, from a caveat in the manual.

**Cause.** A backup holds the keys in clear under its own passphrase, and did not note that they had been encrypted. Even when `restore` was told to
encrypt them, it first wrote them in clear, and asked the ledger and keepers meanwhile.

**Fix.** Format 2 of a backup notes it. Such keys go under `KEELROW_PASSPHRASE_FILE`. Without that variable the node could not start, so `restore`
refuses before it writes anything, or with `--no-start` puts them under the backup's own passphrase and says so. Keys are encrypted in memory, before their
first write. A backup of 0.7.0 lacks the note, so it restores as it did.

**Test.** `BackupTest.keysThatWereEncryptedAreNeverWrittenInClear` fails without the fix.

**Cost.** 0.7.0 cannot read the new backups.
