# A slow hub was sent ever more, and opens through it expired

A model saw it on 115 machines, where 56,556 of 1.5 million opens never opened. In the simulator, forty nodes at four times a hub's capacity opened 1,370 of 4,000.

**Cause.** Credit never went below 32 rounds for each node, a round's place came free after eight blocks, and timers repeated what was still in the hub's queue.

**Fix.** A hub [says that it is late](../late-peers.md#opens-through-a-slow-hub). Nodes then come down to as few as one round, and hold their repeats. A hub that would have coped does about an eighth less.

**Test.** `SlowHubTest` in the simulator, and `LatePeersTest`.
