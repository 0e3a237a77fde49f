# A replica on a healthy disk stopped, and said that it could not write its term

A model found it with the promise check, in two runs on a very busy machine. Each time a follower stopped about 3 s after the leader gave up the lead.

**Cause.** Ratis held a higher term than `raft-meta` for two pulses, and `Watch` took that for a bad disk. Why the write was missed is not known. Our guess is that an election's thread
was interrupted as it wrote.

**Fix.** `Watch` writes the term itself, under Ratis's lock, and stops the replica only if that fails. It costs a write only when the term is behind.

**Test.** No test reproduces the missed write. `PromisesOnNetworkTest` met it once, with seed 2. `RunningDiskTest.aTermThatCannotBeWrittenStopsTheReplica` shows that a bad disk still stops a replica.
