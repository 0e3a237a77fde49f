# read-13: two ways out of a double fault dropped confirmed data with no word

**Found by** reading the manual of 0.5.0, and then shown by a model that tested the code for 0.6.0.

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

**An old copy of a cleanly stopped disk.** With the identity lost, such a copy still passed at first. The node now asks its keepers for the last epoch
that they promised to each of its earlier identities (`Succession.hasRunElsewhere`). Any later run has signed a later epoch than the disk's, and two
keepers hold it. The signature can be checked by the fingerprint alone, so one liar can neither block the change nor, while the others answer, hide the
run. The records themselves stay unreadable, so the node refuses, and the operator brings the right disk or accepts the loss. The change now needs two
keepers of 0.6.0.

`ProceduresTest.aLostIdentityAndAnOldCopyOfACleanlyStoppedDiskLoseNothing` was expected to fail. It asked for a start on the old copy with all records,
which no fix can give. It now asks for the refusal, and then for all records on the right disk. `NodeStartTest.aLostIdentitysKeepersSayWhetherItHasRunOnAnotherDisk`
is new. `BookmarkFileTest` covers the file in which a node keeps its bookmark.
