# A month's end stopped the market

**Problem.** We had timed settlements on 30,000 contracts that matured over 15 s, and worked out that 600,000 would take 150 s.
When 600,000 matured in one block (`scenarios/month-end-at-once.toml`), about half settled. Then several nodes lost their
keepers and never got them back. No money was at risk, but nothing more was confirmed.

**How we knew.** Their logs said that 1.4 to 1.7 GB of direct memory had run out, and their heaps were full of repeated offers. There were two faults.

1. Every first end began all its settlements at once. Queues grew longer than the first repeat's three blocks, and the repeats kept them full.
2. Frames for a peer that had stopped reading were limited to 64 MB, but they waited in Netty's buffers. We think that each small one pinned
   a chunk of megabytes. They now wait on the heap, 16 MB for a peer, and Netty holds 256 KB.

**Options for the first.**

| | |
|---|---|
| Spread maturities by a hash over a fixed time, as renewals are | On paper. Every contract would wait for the worst month on the slowest machines. |
| Pause the backlog while a peer's queue is long | On paper. The queues hold 100,000 messages before they push back, and one peer that never reads would pause everyone. |
| **Begin as many in a block as ended in the last: a quarter more if they were prompt, and half if not** | Built. A node with up to 128 settlements sees no change, and absent parties cannot stop the rest. |

**Three tries**, one run each on a shared machine. All settled about 4,700 a second at first, with memory flat at 20 to 21 GB.

| | result |
|---|---|
| A contract that must wait tries again every 1 to 10 blocks, by its hash | After 260 s, 23,000 were left. All periods began in the same block, so some blocks had no takers, and the pace began anew after each. |
| Every 10 blocks, in a place given by its hash | After 220 s, 11,000 were left. The same happened once some places had emptied. |
| **The same, and a quiet block keeps seven eighths of the pace** | 99.9% in 150 s, and the rest in another 20. |

**The same shape elsewhere.** A hub that drains declined all its leases at once, and each decline starts a re-route. It now declines
1,000 a block; that was tested in the simulator and not at full size. Renewals are spread by their deadlines, but a node that has been away for hours
finds many due together. Those were [paced later](renewals-at-once.md).
