# keep-2: a backup that was restored under a refused start gave an empty log

**Found by** a model that tested storage on real processes, before 0.6.0 was released.

**How it showed.** A node refused to start, and advised restoring a backup. That was done into its `data` while it ran. It then became ready without
its contracts, and wrote a second log to its keepers.

**Cause.** The fix of [disk-4](disk-4.md) keeps the database open between attempts, and compared only the inode of its folder. An attempt read the
marks in `data` by path, but the records from the old, open files. A start that waited for keepers did not look at the folder at all.

**Fix.** Until the log is open, `RocksCache` compares `CURRENT` and the manifest with those that it opened, before each write and before a log is
adopted. `StartAttempts` also looks four times a second, for every refusal and every wait. Once they differ, the node waits until `data` has been
unchanged for 10 s, and ends, so that its next start finds the whole backup. The old database is not closed, and its missing tables are not noted
as damage, since either would spoil the new files.

**Test.** `WaitingNodeOnNetworkTest`, in the two methods that end `RestoredIntoItsFolder`.

**Cost.** A node whose `data` is exchanged during a start ends 10 to 20 s after the last change. It answers disputes from the old files until then.

**What is not covered.** A restore that writes over tables before it touches `CURRENT` or the manifest is noticed only when it reaches those. A restore
that stalls for 10 s looks finished. The manual still says to stop the node first.

**Wrong guesses.** I first meant to end the process at once. Its supervisor would then have started it on half of a backup.
