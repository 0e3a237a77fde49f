# read-4: one lying keeper hides a save while its honest holder is away

This page is as of 0.6.0. [The quorum of 0.7.0](one-shared-keeper.md) closed what it leaves open.

**Found by** reading the manual of 0.5.0, and then shown by a model that tested the code for 0.6.0.

**How it showed.** A payment of $50,000 was saved at keepers A and B while C was paused. The node lost its disk, A was paused, and B went back to an
old disk and lied that it was current. The node started without the payment. A mere crash was as bad as a lost disk, since the node synced nothing.

**Cause.** `Hearing` gives up on a silent keeper after 2 s.

## After a crash: fixed

The node's own disk is now a fourth witness. A save is confirmed once two keepers have it and either the third has it too, or the node has synced its
position in `data/last-save` (`LastSave`). A start gives up on no keeper until it has read that far. With a dead keeper and no liar it always can, so it
waits no longer than before. If all three answer with less, as when their disks were lost in the same power cut, it refuses to start until the operator says so.

The note names what is saved, and not what was sent. That could be synced beside the keepers' own syncs, but a start would then wait for ever for an
entry that only a dead keeper had got.

**Tests.** `UntrustedKeepersTest.aLiarCannotHideASaveFromANodeThatLostItInACrash` and `aNodeDoesNotStartWithoutASaveThatItRemembersConfirming`, and
`RocksCacheTest.theLastSaveOutlastsTheRecordsAndIsNotBelievedOnceItIsDamaged`.

**Cost.** While the third keeper lags or is away, each save waits for one small sync of the node's disk. The effect on throughput was not measured.

## On an empty or old disk: open

This takes three faults: the node's disk, a liar and an absent keeper. No rule of a node and three keepers can close it and still start beside one
dead keeper. Take two histories. In the first, the payment was never made, B and C are honest, and A is dead for good. In the second, A and B saved it
while C was cut off, B lies, and A is slow. C saw the same in both. B sends in the second exactly what it sends in the first, which needs no forgery,
since the node signed all of that. The node's disk is empty in both, or the same old one. So the node has the same bytes in both. It must start in the first,
and therefore starts in the second.

- A start that only answers queries gives a wrong balance in the second history. One that neither answers nor signs is a node that waits.
- Waiting for A on an empty disk keeps a node down beside one dead keeper, and does nothing for an old disk, which looks current.
- More evidence must come from outside. Four keepers with three to a save would do. So would a note on the ledger, made before the node saves without
  one keeper. But every save would then wait for all three, and for a block whenever one fails.

### The attempt

A build was made in which a node with an empty disk gives up on no keeper. It closed the case that was shown:
`aLiarCannotHideASaveWhileItsHonestHolderIsAway` passed, and so did `keelrow check --seed 7`. But eight fault tests then failed, since each starts an
empty node beside one dead keeper, with no operator:

| test | how it failed |
|---|---|
| `KeeperServerTest`: `aNodeRestartsWhileAKeeperIsDown`, `aCacheOlderThanTheRetainedLogIsCopiedInFull`, `anOldDiskDoesNotOutvoteTheOnlyKeeperThatHasASave`, `anEmptyKeeperCatchesUpWhileItsNodeWritesAndTheThirdIsDown`, `aKeeperRestartsEmptyWhileItsNodeAndTheThirdAreDown` and `aKeeperThatStoppedInGoodOrderCountsAgainThoughItsNodeAndTheThirdAreDown` | The start had not ended after 120 s. |
| `UntrustedKeepersTest.aForgedRecordReachesNeitherTheNodeNorAnotherKeeper` | The same. Here the liar is the one that is away. |
| `SimulationTest.oneLyingKeeperLosesNoSaveAndStopsNobody` | At seed 4 the log made no progress once the faults had stopped. |

The first five and the seventh are tests of 0.5.0. Its manual promises that nothing waits while one keeper is gone, and that a liar delays a start by
about 10 s. With the wait, one silent keeper keeps a node down for good, and an old disk is still not covered. So those promises and this one cannot
all hold, and the wait was not kept. No waiver was built, since it needs the operator whom those tests lack. Drills were not run on that build.

### What was narrowed

- A node whose disk is empty, or from before the last run that a keeper shows, gives the third keeper 10 s, not 2. That is as long as a liar could
  already delay it. It costs 8 s more at such a start beside a dead keeper. A copy from within the last run still looks like a crash, and gets 2 s.
- A keeper that comes back with entries that it knows to be saved already refused the later log, but said so only in its own log. It now has the fault
  `log_forked`, so that nobody empties it as a keeper that merely lags.
- One that had not yet heard that they were saved replaced them without a word. It still must follow the later log, since that is also what a crash
  leaves. It now warns, and keeps them in `data/dropped`. No command reads that file, and the keeper does not answer disputes from it.

The tests are in `UntrustedKeepersTest`, and each failed before: `aLiarCannotHideASaveWhoseHolderIsOnlySlow`,
`aKeeperWhoseSavesTheNodeWentOnWithoutKeepsThemAndSaysSo` and `aKeeperKeepsTheEntriesThatALaterLogPassesBy`.

The loss remains if the honest holder is away for longer. The table of trust in docs/protocol.md excepts this case, which is no fix.
`UntrustedKeepersTest.aLiarCannotHideASaveWhileItsHonestHolderIsAway` is expected to fail.

The other half of the report, a version that is shown though it was never saved, has not been shown on real processes. See [known-2](known-2.md).
