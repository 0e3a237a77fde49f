# read-13: two ways out of a double fault dropped confirmed data with no word

**Found by** reading the manual of 0.5.0, and then shown by a model that tested this round's code.

**How it showed.** Two replicas were emptied while the third was behind. A confirmed transfer of $500,000 was gone, and every node followed the new
chain and said ready. Separately, a node that was killed and had lost its identity went on from version 120, where 124 was confirmed.

**Cause.** An empty replica voted like one that had merely restarted. A follower resumed by height alone. A change of identity sealed whatever the
disk held, though a kill loses its last 250 ms.

**Fix.**

- A replica that began empty, and hears of any earlier term, counts as damaged until it has caught up (`Standing.blank`). Two such elect nobody. The
  operator accepts a loss by copying the third one's files.
- Each block comes with a `Bookmark`, which names its place in the log. A follower shows it when it connects, and is refused if the ledger lacks
  it. A node keeps it on disk and reports `ledger_differs`. I first meant to compare heights, but a ledger soon overtakes a node that was away.
- Without the old identity, both the command and the node refuse a disk that was not closed in good order (`CleanStop`), unless the operator waives that.

**Tests.** `ReplicatedLogTest.twoEmptyReplicasJoinAnOldThirdOnlyOnceTheyAreGivenItsFiles`, `LostBlocksTest` and `ProceduresTest`.

**Cost.** Two empty replicas now need an operator. Each part of a block is about 36 bytes longer, and a node makes one small unsynced write for it.

**A second round.** At first a bookmark was a running digest, of which replicas keep 16,384, and it lived only on the node's disk. So a node that was
long away, or had an empty disk, followed whatever it found.

- A bookmark now names an era (`Eras`): a run of entries in one term, named after its first entry. A log goes back only across an election, so one name
  for each era checks every entry. Snapshots carry the names. Terms alone would not do, since a restored ledger uses the lost terms again.
- A node appends its bookmark to its own log before its parties get a block that concerns them (`Bookmarks`). Deleting `ledger-seen` therefore no longer
  accepts a loss, and the file `accept-ledger-loss` does.

`LostBlocksTest.aBookmarkIsCheckedHoweverManySnapshotsHaveBeenTakenSince` and `LostBlocksOnNetworkTest` show these. The second replaces
`itIsNotCurrentForAFollowerThatHasLostItsBookmark`, which wanted a replica to refuse a follower with no bookmark once another follower had been refused.
Any client could then have stopped the ledger with a made-up bookmark. The cost is about 40 bytes at each replica for each election and snapshot, and a
small save at the keepers for each block that concerns a node's parties.

**What is left.** With the identity lost, an old copy of a cleanly stopped disk still passes, since the new identity cannot ask the keepers
where the old log ends. A test that is expected to fail shows that:
`ProceduresTest.aLostIdentityAndAnOldCopyOfACleanlyStoppedDiskLoseNothing`. `BookmarkFileTest` covers the file in which a node keeps its bookmark.
