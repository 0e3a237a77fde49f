# One failed write of its term left a replica a candidate for good

A model found it in 0.8.0. The leader died, and the disk of the follower with the longest log was full for a second. Nobody was elected in the 60 s watched.

**Cause.** An election of Ratis ends if it cannot write its term, and leaves the replica a candidate with no timer. `SavedTerm` then wrote the term, and took
the replica for healthy.

**Fix.** A candidate whose term had to be written for it becomes a follower again. Stopping it was not chosen, since with one of three down a restart stops the ledger.

**Test.** `RunningDiskTest.aCandidateThatOnceFailedToWriteItsTermStandsAgain`.

## Two writes of the term at once

An election and a vote can still write `raft-meta` at once, since Ratis's election takes another lock. By reading, that neither stops a replica nor loses a vote
that counts, so it was left. The vote makes the replica a follower before it is granted, which ends the election whichever write fails. `SavedTerm` writes a
term that stays behind. An older vote on the disk does no harm, since a replica that starts votes only above the terms that the others report.
