# A waiting node deleted a table of a backup that had been restored into its folder

A model traced it from one hang of `WaitingNodeOnNetworkTest` on a busy machine. The node took the restored records for part of a copy, and waited for ever.
The backup that they were copied from was not touched.

**Cause.** A start leaves the comparison of its records to the scrubber, which reads a snapshot. When a snapshot ends, RocksDB writes its oldest tables
anew and deletes the former ones by name. If the files had been exchanged meanwhile, that name was the backup's. The comparison begins two seconds after
the records are opened and is paced, so the window grows with the records.

**Fix.** `bottommost_file_compaction_delay` is at its maximum, so the end of a snapshot starts no merge. Holding the snapshot once the files are replaced
would have left a race with a merge that had just begun. Pausing all merges while files are guarded would stall a standby, which writes all that time.

**Test.** `RocksCacheTest.aBackupThatIsRestoredDuringThatComparisonKeepsItsTables`. With the snapshot held for six seconds and the restore made within them,
the network test hung in 2 of 2 runs before the fix, and passed 10 of 10 after it. Unforced, it passed 14 of 14 before the fix.

**Wrong guesses.** The lookout's interrupt was not lost, and nothing wrote `last-save` again.

**Cost.** Deleted records in the oldest tables wait for an ordinary merge.

**Since 0.10.0** no ordinary merge runs before the cache's first write of records, so none is under way at a node that only waits. `RocksCacheTest.noTableIsMergedAwayAtANodeThatOnlyWaits` shows that.

**What remains.** A merge can still meet an exchange of files just after a node has written records, as a standby does, or just after an opening that found over 32 new tables. Neither has been reproduced.
