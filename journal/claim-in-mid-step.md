# A claim in the middle of a step

**Problem.** Of 200,000 new seeds at `6cacde94` (from 50,000,000, with assertions on), seven failed. Batches of 2,000 had shown none of them.

| seeds | what | outcome |
|---|---|---|
| 50100979, 50124879 | An honest party lost its bond. | Fixed. |
| 50120534, 50129218, 50177416 | The new invariant against debt failed. | The invariant was wrong for a fenced copy. |
| 50020575 | A hub claimed a channel to an honest neighbour, whose claims on torn opens waited behind a ration of a few a block. | Open. The check excuses that wait only once the claim has a window, and this one was still queued. |
| 50030226 | A statement lacked the last block's fees one second after that block. It has them after three. | Open. |

**The lost bond.** A lease takes in its waiting statuses when a proposal names it. If one shows a pot under invented terms, it has the channel claimed there and then.
`ChannelVersions.consider` had already checked that the channel was usable, and went on to accept. That made the party's own claim stale. It now checks again before it signs, and so does `propose`.
We first blamed the change that applies small versions late, because it was the newest. The traces showed the claim and the acceptance leaving together, which that change could not explain.

**The invariant.** In each case the party held a version below the ledger's floor. In the one that we traced it had been started twice, and the old copy saw the new copy's withdrawal. Such a version cannot stand, so the invariant now leaves it out.
