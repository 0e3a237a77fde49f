# A node behind a line of 2 Mbit/s never got a large directory

A model that tested 0.7.0 found it. The replicas sent 25 MB for a snapshot of 4 MB, and the node did not start.

**Cause.** A probe's reply waits behind the snapshot. The follower left a replica whose probe was 3 s old, and threw away what had come. Its patience
never grew, since each new stream reset it.

**Fix.** A follower stays while a frame or a block is in mid-arrival and more of it keeps coming. Its view ages as before. Patience is reset only once
it is up to date. A stream that is really cut still begins its block again.

**Test.** `LongTransfersTest.aFollowerGetsALargeDirectoryOverASlowLine`. In the script the node was ready after 23 s and 4.1 MB.

**Cost.** A follower stays with a replica whose own line is slow until that block has come, though another might be quicker.
