# The tail on one core

On 100 one-core machines p99 was 567 ms, against a goal of 50. With no machines to be had, I pinned processes to cores of one host,
as [the manual](../docs/performance-cluster.md#one-core-for-a-node-and-a-keeper) describes, and read each thread's CPU time and
wait for the core from `/proc`. Five other runs were thrown away, because other work took the same cores.

**That did not reproduce the tail.** At the same mean load a machine, p99 was 48 to 57 ms once warm. The stand-in lacks the tunnels,
which took 30% of a core, the slow machines, the 1.5 million contracts, the skew, 50 more peers and the driver's 10 ms of gathering.
Which of those matters is not known.

## What it did show

1,400 updates a second, from a cold start:

| seconds | p50 / p99 ms | core busy | of which the optimising compilers |
|---|---|---|---|
| 0 to 20 | 41 / 76 | 97% | 45% |
| 20 to 40 | 36 / 54 | 69% | 25% |
| 40 to 60 | 35 / 50 | 49% | 10% |
| 60 to 80 | 34 / 48 | 40% | about 3% |

- The compiler needs a minute of a core that has time to spare. The full market's peak came 65 s after its first update.
- Once warm, the parties have 13% of the core. The node's sockets, the keeper's sockets and the API have 22%, and only 27% at
  nearly three times the rate. A frame costs far more than what is in it.
- A young collection stops a node for 5 to 20 ms.
- 8,000 a second was too much for four cores: p99 866 ms.

## A pace that follows the saves

An update is saved three times, and each save waits for an 8 ms commit and a 4 ms sync. I built a pace of twice the usual time of a
save, from 2 to 8 ms, with 1 ms syncs. The settings were switched every 10 s in one warm run. p50 / p99 in ms, and how busy a core was:

| updates a second | 8 and 4 ms | following the saves | 3 and 1 ms |
|---|---|---|---|
| 1,400 | 34 / 57, 39%; 34 / 50, 38% | 16 / 38, 51%; 16 / 55, 46% | 17 / 36, 51% |
| 4,000 | 37 / 77, 59%; 35 / 54, 60% | 23 / 137, 71%; 19 / 47, 65% | 26 / 99, 60% |

It halves the median. But p99 is the goal, and that did not clearly move, while the socket threads woke about twice as often. On real machines
a frame is dearer, and a fixed 2 ms [had lost there](many-machines.md#25-machines-the-price-of-a-commit). So 8 and 4 ms stay until it can be
compared on such machines. [The patch](alternatives/adaptive-pace.patch) is a tidied form of what was measured, and has not been through the tests.

Not tried: an ahead-of-time cache for the first minute, keepers on machines of their own, and placing parties by a machine's speed.
