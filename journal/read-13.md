# read-13: two ways out of a double fault dropped confirmed data with no word

**Found by** reading the manual of 0.5.0, and then shown by a model that tested this round's code.

**How it showed.** Two replicas were emptied while the third was behind. A confirmed transfer of $500,000 was gone, and every node followed the new
chain and said ready. Separately, a node that was killed and had lost its identity went on from version 120, where 124 was confirmed.

**Cause.** An empty replica voted like one that had merely restarted. A follower resumed by height alone. A change of identity sealed whatever the
disk held, though a kill loses its last 250 ms.

**Fix.**

- A replica that began empty, and hears of any earlier term, counts as damaged until it has caught up (`Standing.blank`). Two such elect nobody. The
  operator accepts a loss by copying the third one's files.
- Each block comes with a `Bookmark`, which is the replicas' running digest. A follower shows it when it connects, and is refused if the ledger lacks
  it. A node keeps it on disk and reports `ledger_differs`. I first meant to compare heights, but a ledger soon overtakes a node that was away.
- Without the old identity, both the command and the node refuse a disk that was not closed in good order (`CleanStop`), unless the operator waives that.

**Tests.** `ReplicatedLogTest.twoEmptyReplicasJoinAnOldThirdOnlyOnceTheyAreGivenItsFiles`, `LostBlocksTest` and `ProceduresTest`.

**Cost.** Two empty replicas now need an operator. Each part of a block is about 36 bytes longer, and a node makes one small unsynced write for it.

**What is left.** A bookmark that is older than the replicas' 16,384 digests, or than the snapshot that they started from, cannot be checked. A node
with an empty disk has none. With the identity lost, an old copy of a cleanly stopped disk still passes, since the new identity cannot ask the keepers
where the old log ends.

Two tests that are expected to fail show the last two gaps: `LostBlocksTest.itIsNotCurrentForAFollowerThatHasLostItsBookmark` and
`ProceduresTest.aLostIdentityAndAnOldCopyOfACleanlyStoppedDiskLoseNothing`. `BookmarkFileTest` covers the file in which a node keeps its bookmark.
