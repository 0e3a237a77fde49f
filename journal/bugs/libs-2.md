# One failed write of its term left a replica a candidate for good

A model found it in 0.8.0. The leader died, and the disk of the follower with the longest log was full for a second. Nobody was elected in the 60 s watched.

**Cause.** An election of Ratis ends if it cannot write its term, and leaves the replica a candidate with no timer. `SavedTerm` then wrote the term, and took
the replica for healthy.

**Fix.** A candidate whose term had to be written for it becomes a follower again. Stopping it was not chosen, since with one of three down a restart stops the ledger.

**Test.** `RunningDiskTest.aCandidateThatOnceFailedToWriteItsTermStandsAgain`.
