# A follower 100 ms from the others got heartbeats, and no entries

A model found it while it ported the script of [chain-6](chain-6.md). Two of five replicas were 100 ms from the rest, each way. After 30 s one was at
block 21 and the ledger at 125, and `replica remove` refused to go on.

**Cause.** At each commit the leader asks for a heartbeat to every follower, so that they hear of it at once. Ratis sends that in place of entries. If
the near replicas commit once in each of a far one's round trips, it is always a heartbeat's turn.

**Fix.** `PeerRpc.announceCommit` asks for a heartbeat only to a follower that has been sent the entry.

**Test.** `ReplicatedLogTest.aDistantFollowerKeepsUpWhileTheOthersCommitWithoutIt`.

**Cost.** None that was measured. The entry carries the news to any other follower.
