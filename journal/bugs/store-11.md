# store-11: a node refused its own disk from before a change of identity

**Found by** a model that tested the keepers and a node's disk in 0.5.0.

**How it showed.** It died at each start, and advised emptying all three keepers.

**Cause.** A disk of another identity was given its own last epoch as its origin, so two disks of one history had different ones. That was written to
the disk at once.

**Fix.** The origin is kept. The new digest stays in memory until the keepers have accepted the log. A disk of another identity may not refill keepers
that have records, which the changed origin used to prevent. The refusals advise moving data away and keeping it.

**Test.** `NodeStartTest.aDiskFromBeforeAChangeOfIdentityCatchesUp` and `anotherNodesDiskIsRefusedAndLeftAsItIs`.

**Cost.** If 0.5.0 made the change, a disk from an earlier run than the one that it was made on is still refused, and must be moved away.
