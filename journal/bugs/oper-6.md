# oper-6: an election on a full disk made a replica set its whole log aside

**Found by** a model that tested the code for 0.6.0.

**How it showed.** Two followers' disks were full when the leader restarted. Once there was room, both reported `mending`, and no block was made again.

**Cause.** Ratis renames its temporary file over `raft-meta` even if the write failed, which leaves that file empty. `StoredLog` took that for damage
to the log.

**Fix.** If the log is whole, a start writes the file again, with no vote and a term 1,000 above its last entry's. Every start distrusts that file
anyway, and the jump keeps two such replicas from voting again in a term that both have forgotten. A log that is already in `damaged` is taken back
in the same way, also if the replica died just after moving it there, which made it count as one that began empty. An empty checksum of a snapshot does no such harm, since the snapshot is put in place only after it.

**Test.** `DamagedFilesTest.twoReplicasWhoseFullDisksEmptiedTheirTermsKeepTheirLogs`.

**Cost.** Such a start causes an election.

**Could it vote twice?** A model that read this fix asked that. With one such file lost it cannot, since a replica votes only above the terms of a
majority's worth of others, and any election that it helped to win has a voter among them. With three replicas it hears both others, so it also hears
any live candidate.

With five there was a gap, found by reading and not shown on processes. Two replicas that lost the file twice, with no entry between, came back in the
same term both times. They could then vote again in a term whose leader was cut off. The new term is now also at least the clock's milliseconds, which
grow faster than elections are held. A clock that is far behind leaves the old rule. `DamagedFilesTest.aTermThatIsLostTwiceWithNoEntryBetweenIsNotUsedAgain`
failed before. Terms then have thirteen digits.
