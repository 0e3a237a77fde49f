# restorer-6: `restore` refused the empty folder that `status` said to restore

**Found by** a model that tested 0.10.0 on real processes, before its release.

**How it showed.** A node's volume was replaced by a blank one. `restore` said that the machine already had a process of that name. A mount point cannot be deleted first.

**Cause.** `Draft` made the folder beside its place and renamed it, so it refused any folder that existed.

**Fix.** A folder that is empty, or has only `lost+found`, holds its own draft. So the keys are never written outside that volume. The files are then moved up, with the config last. A folder with
any other file is still refused. `join` and `keeper add` use the same class.

**Test.** `DraftTest.aBlankVolumeIsFilledAndNotReplaced`.

**Left.** A command that is killed among those few renames leaves files with no config, which must be deleted before it is repeated.

The tester also saw once that a running node which has lost a party's key for good cannot be backed up, even after that name is taken out of `parties.txt`. That is [steward-1](steward-1.md)'s
refusal of a node that reports `key_missing`, and it is unchanged.
