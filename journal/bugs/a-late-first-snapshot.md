# `FaultsTest` once counted three of its four transfers

The test adds up the transactions in the blocks that a follower was sent through a freeze, a rollback and a replacement. In one run of the whole suite, at a
load of about 100, it found three. Every balance was right, and the heights had no gap.

**Wrong guess.** The follower might have been told that it was current one block too soon. But a probe is answered only once its replica has released all
that was committed before it.

**Cause,** by reading the logs, since the blocks were not printed. The follower had been refused for the eight seconds in which the replicas started, and so
paused longer between its dials. The test froze the leader at height 0, within half a second of its catching up, and made its first transfer. A first
snapshot that comes after that transfer's block has its effect, and counts no transaction.

**Fix.** The test waits for the follower's first snapshot before the first fault. What it requires is unchanged.
