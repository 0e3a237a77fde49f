# A node that was restored from a backup older than its standby refilled its keepers from an old disk

A model that tested real processes found it. The restored copy stopped in good order, and the standby confirmed a transfer of $50,000. The keepers lost
their disks, the restored copy refilled them unasked, and the repeat paid again.

**Cause.** A copy took its stop for the end of the log if its own config named no standby.

**Fix.** The log now says whether the node has a standby. Only a copy whose own config has named one can take that back. A stop is final only if neither
the config, the log nor the keepers know of another copy. A copy that finds the record and no line in its config warns of `standby_unnamed`.

**Options that lost.** Neither was built. The keepers' word alone misses a standby that is off, as it is in the test. The ledger lists no address for
a node with no party, and the restored copy soon replaces the listing.

**Cost.** There is one more record and one more empty file. Until its config is mended, such a node needs `recover` if its keepers lose their disks.

**Tests.** `TwoCopiesTest.aCopyFromABackupOlderThanItsStandbyRefillsNoKeepersUnasked`, and `aNodeWhoseStandbyWasTakenOutOfItsConfigIsTheOnlyCopyAgain`.
