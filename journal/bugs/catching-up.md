# A keeper's catching up could go on for good

**Found by** a model that read the new quorum for what its simulator leaves out. Simulated entries are tiny, and the simulated liar forges, hides and
leaks, but does not waste time with true records. None of these lost a save. Each could leave an honest keeper without a vote, and so stop a node.

| what happened | the fix | test |
|---|---|---|
| A keeper believes that an entry is saved only on a later entry's seal. A node that waits for a quorum signs all its entries with the same word on that. With 40 MB of them, a keeper that fetched them later filled its tail and never reached such a seal. No liar was needed. | With no room for more entries it asks for a full copy. | `KeeperServerTest.aKeeperCatchesUpThroughFortyMegabytesThatWaitedForAQuorum` |
| A liar could fill the tail from any log, by saying that nothing was saved. | Only the seals say what is saved. | `CatchUpTest` |
| A liar sent true entries in a circle, and kept its turn as the source. Three such turns stop all of a keeper's catching up. | Each entry must follow the one before. | `CatchUpTest` |
| It answered each request with a full copy that was one entry later, to a keeper or a starting node. | A turn has one copy. | `CatchUpTest`, `RestoreTest` |
| Entries after a copy were counted at 8 bytes beside their writes. So a liar could have four million empty ones held, which is over 300 MB of heap by arithmetic. | One function gives an entry's cost in heap. | `CatchUpTest` |
| A liar had three keepers begin sessions in turn, each once a second. Their votes never added up if they took half a second. | After about 15 sessions in a row a peer gets one in 10 s. | `LyingPeerTest` |
| A reader left any number of copies unfinished, and each kept the database's files of its time. | It may have two of each log. | `BoundsTest` |

Each test failed without its fix.

## Options for a full tail

| option | why not |
|---|---|
| A larger tail | It only moves the limit, and all of a keeper's nodes share the heap. |
| Believe the peer's word on what is saved | A liar could then make a keeper commit an entry that is not. |
| Sign an entry only when it is sent | It moves signing under the writer's lock, and does nothing for logs that are already written. |
| **A full copy** | Chosen. It costs a copy after a rare burst. |

**Wrong guess.** Ignoring the peer's word seemed to be the whole fix, until `GroupCommit` showed that an honest node makes such a run by itself.

## What is left

These come from reading, and have no test.

- A liar that sends true records at 250 kB a second keeps its turn, so a keeper of a busier node stays behind.
- A reader's two unfinished copies have no time limit.
- A fork is reported from a copy's records before the copy is proven. So a liar can cause `log_forked` until the keeper's next entry.
- Nothing bounds a peer's answers to probes that wait for a keeper's slow disk.

## What held

Sixteen random runs on real disks and sockets, with four or six keepers, had 14 rounds each. A round replaced a keeper, spoiled its disk or wiped them
all, and meanwhile restarted keepers or the node, also on an old or empty disk. No save was lost, and every keeper became current again.
