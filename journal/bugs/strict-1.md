# A replica on a healthy disk stopped, and said that it could not write its term

A model found it with the promise check, in two runs on a very busy machine. Each time a follower stopped about 3 s after the leader gave up the lead.

**Cause.** `Watch` took a term that was unsaved at two pulses for a bad disk, and assumed that Ratis writes its term under the lock of the server. An election
does not: in Ratis 3.3.0, `LeaderElection` locks a wrapper of the server. So `Watch` could see a write that was under way. An election's write can also collide
with that of a vote, since both rename one `raft-meta.tmp`, and the term may then stay unsaved. The logs do not show which of the two happened.

**What failed.** The first fix kept the wrong assumption, guessed at an interrupted thread, and had `Watch` write any term that it found behind. It had no test.
It made things worse: that write collided with the election's own, the rename failed, and the replica stopped. It could also have replaced the replica's vote
for itself with none. CI passed once, and then failed as a replica stopped in its first election. With the pulse cut to 20 ms, 4 of 12 new groups lost a replica
that way. Ten minutes with Ratis's source would have saved all that.

**Fix.** `SavedTerm` goes by whether the saved term stands still. It writes after two such pulses, with a vote for the replica itself, and blames the disk only
if the write still fails at the fourth. A collision means that the other write went through, which starts the count again. With the same short pulse, none of 12
groups lost a replica.

**Cost.** A replica that truly cannot write its term stops about three seconds later than in 0.7.0.

**Test.** `SavedTermTest` has each case. `RunningDiskTest.aTermThatCannotBeWrittenStopsTheReplica` shows that a bad disk still stops a replica.
