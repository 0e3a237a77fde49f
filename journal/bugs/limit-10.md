# limit-10: `restore` never found the log of a node that had left its backup's keepers

**Found by** a model that tested 0.7.0. A node moved to four new keepers, and the old ones forgot it. Once restored it waited, and `recover` offered to go on from nothing.

**Cause.** A keeper did not answer about a log that it no longer served. Answers had no proof, so `restore` needed two alike, and otherwise kept the old list in silence. The
node would then take that list for its owner's wish.

**Fix.** Any keeper gives the last seal that it has to whoever shows the log's first key. A seal is signed, so one answer leads on, through any number of changes. If no quorum
of the last list answers, `restore` leaves a note, and the node goes on asking before it starts, with the problem `keeper_list`. `keeper use` or `recover` ends that wait too.

**Tests.** `OldListsTest.aRestoredNodeWaitsUntilKeepersThatItHasLeftSayWhereItWent` fails without the fix. `LatestListTest` takes over the cases of `SuccessorsTest`, with
signed and forged seals. The script and its control hold.

**Cost.** After `keeper forget`, a keeper that had no offer has one of no places, so strangers can connect to it. A restored node may write its own config once. If every keeper
of the backup is gone, its owner must still name today's.
