# A claim in the middle of a step

**Problem.** Of 200,000 new seeds at `6cacde94` (from 50,000,000, with assertions on), seven failed. Batches of 2,000 had shown none of them.

| seeds | what | outcome |
|---|---|---|
| 50100979, 50124879 | An honest party lost its bond. | Fixed. |
| 50120534, 50129218, 50177416 | The new invariant against debt failed. | The invariant was wrong for a fenced copy. |
| 50020575 | A hub claimed a channel to an honest neighbour, whose claims on torn opens waited behind a ration of a few a block. | [Fixed](verdict-before-channel.md). |
| 50030226 | A statement lacked the last block's fees one block's time after that block. | The audit read too soon; see below. |

**The lost bond.** A lease takes in its waiting statuses when a proposal names it. If one shows a pot under invented terms, it has the channel claimed there and then.
`ChannelVersions.consider` had already checked that the channel was usable, and went on to accept. That made the party's own claim stale. It now checks again before it signs, and so does `propose`.
We first blamed the change that applies small versions late, because it was the newest. The traces showed the claim and the acceptance leaving together, which that change could not explain.

**The invariant.** In each case the party held a version below the ledger's floor. In the one that we traced it had been started twice, and the old copy saw the new copy's withdrawal. We first had the invariant leave out any version below the floor.
That was too wide, since it did not ask whether the copy was fenced. It was also too narrow: in seed 70174283 the old copy's version was not below the floor.
A party cannot know that it is fenced, so the invariant has no exception now. The simulator stops a copy that fails it if it has started that copy's successor or the party is a cheat, as in 50129218, and otherwise fails the seed.
It also checks that no floor passes the version that an honest party has saved, which every copy that is not fenced holds. No random cheat asks for such a floor, so `FloorTest` does, and the mutation `any-floor` fails that check.

A review by a second model compared the two checks. The new one is stricter for a current honest copy. It is looser for a cheat's party, and for a copy whose successor has started but has not yet fenced it at the keepers.
It also stops a copy that a real node, which has no assertions, would leave running. With the assertion removed, 50120534, 50129218, 50177416 and 70174283 all held.
The assertion runs only on a record that is being written, and `CommitBarrier` holds back all that the party puts out from then on. So a fenced copy can send nothing that it signs in that state.

**The fees.** The last block had 208 statuses, and this party spends 0.3% of a block on each status and each record. It was in the middle of that work, with nothing saved yet, when the audit read its books.
A longer fixed wait would also have passed a party that puts its booking off. The audit now reads after one block as before, unless an honest party is in a turn or waits for a save. It then waits for that alone, and fails after seven more blocks.
