# store-8: a keeper that had lost tables said that it had caught up

**Found by** a model that tested the keepers and a node's disk in 0.5.0.

**How it showed.** Each keeper in turn had its `MANIFEST` cut and logged `Caught up`. The node then could not come back on an empty disk.

**Cause.** The checkpoint outlived the tables that it described, and nothing compared the records with the digest in their seal.

**Fix.** `SealCheck` compares them after each start, and then for a hundredth of the time. A replica does not count until they match. If they differ
it takes no entries, goes on defending with what it has, and fetches a proven copy that costs it no entry. The pass also notes each account again,
since that list has no seal.

The report would treat a difference as damage to the disk. A node can sign a wrong seal, by malice or as in store-1, and could then make all its
keepers set aside every other node's files. So only that node's records are replaced, and only once there is a better copy.

**Test.** `KeeperServerTest.aKeeperWhoseDatabaseForgotItsTablesCopiesThemBeforeItCounts` and `VaultTest.aCopyThatMendsDamagedRecordsCostsNoEntry`.

**Cost.** After a start a keeper counts for a node only when it has read all of that node's records. It answers disputes meanwhile.

**Wrong guesses.** My first test cut 600 bytes, as the script does. On its small database RocksDB refused to open, so it now cuts 100.
The next passed without the fix, since the other keepers caught up from this one's log. It now asks this keeper for a full copy.

**Since 0.9.0** a start waits for this comparison [only if a table may be lost](../keeper-restarts.md#no-digest-at-a-start-in-090).
