# vault-2: a keeper that a node came back to counted at once, on its old log

**Found by** a model that tested keepers on real processes, before 0.6.0 was released.

**How it showed.** A node moved from keeper A to D, and A ran on for other nodes. D and B saved $50,000. D and the node's disk were lost while B was paused,
and A took D's place. It logged `Caught up for node` at once, and the node was ready without the payment.

**Cause.** A replica counted for as long as its process ran, though another keeper had saved in its place meanwhile.

**Fix.** Whenever a node joins a keeper's list, its replica begins a new life (`Replica.rejoin`), and counts by the rules for a restart.

**Test.** `KeeperServerTest.aKeeperThatServesANodeAgainCountsOnlyOnceItHasCaughtUp`, which failed before. That model's script passes.

**Cost.** A keeper that is given a node again needs both of its peers, or one that holds its pledge, before it counts.

**What is not covered.** By reading, a keeper that was replaced at the others, but kept running with the node on its own list, still counts if it is put
back. It cannot tell that from a cut in the network. The manual's steps stop a keeper that is replaced.

**Wrong guesses.** None.
