# A replica whose open log file was deleted looked healthy, and exited at the next election

A model that tested 0.7.0 found it. It deleted a follower's open file, and later killed the leader. The follower exited, and no block was made.

**Cause.** The scrubber covered the loss with snapshots, while Ratis wrote on to the deleted file. A new term closes that file, and Ratis stops if its
name is gone. Nothing reported a problem meanwhile.

**Fix.** The scrubber puts an empty file under that name. It is then an open file with damage, which a new term closes and a snapshot replaces. A
replica reports `mending`, and is not ready, from when it finds any damage in its log until a check passes.

**Test.** `RunningDiskTest.anOpenFileThatIsDeletedIsCoveredByASnapshotAndTheReplicaRunsOn` now goes on to stop the leader.

**Cost.** One election.

**The script.** The mended replica can win that election, and the script then stops with "the lead has moved", as it did in one run of two. A port pauses that replica
until another leads, and also requires that it never exited. The port holds, in a run that needed no pause.
