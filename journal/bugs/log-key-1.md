# log-key-1: the key of a log cannot be changed

**Found by** the model that wrote [the upgrade](../one-stop-upgrade.md). A second model worked out the cost by reading. It came with 0.7.0, and is open.

**How it shows.** A node that 0.6.0 or earlier made keeps its old `identity.pem` as its log's key, and `keys new-identity` leaves that key as it is.

| who has that file | 0.6.0, after a new identity | 0.7.0, after a new identity |
|---|---|---|
| A thief alone | He is shut out. | He is shut out. |
| A thief who has saved as the node | The node can go on from its own disk. | So it can, but only with new keepers. |
| A thief with one of the node's keepers | He reads only earlier records. | He reads all records, and can sign epochs and entries. So he can stop the node, or have it start from an old state and lose money or a bond. |

He has no party's key, so he cannot spend. A node that 0.7.0 made is safer than before, since its identity can neither read nor sign a record.

**Why it is not fixed.** A node's own disk is in clear, so it could seal a new log and fill its keepers, as 0.6.0 did. But then two logs exist, and a
backup of the earlier keys starts from the stale one. That kind of bug is why the change of log was taken out. A safe change needs a last entry in the
old log that names its successor, and the keepers' model has none yet.

**Test.** `LogKeyTest.aLeakedKeyOfTheLogCanBeReplaced` is marked as expected to fail. Its other test takes the manual's way out of a thief's saves.
