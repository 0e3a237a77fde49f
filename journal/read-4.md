# read-4: one lying keeper hides a save while its honest holder is away (partly open)

**Found by** reading the manual of 0.5.0, and then shown by a model that tested this round's code.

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

So fixes exist, and each costs availability. A model that reviewed this page held that the cost is no reason to leave the empty disk open, since a start
that waits for all three keepers, until the operator waives one, closes the case that was shown. That has not been tried. The table of trust in
docs/protocol.md excepts this case, which is no fix. `UntrustedKeepersTest.aLiarCannotHideASaveWhileItsHonestHolderIsAway` is expected to fail.

The other half of the report, a version that is shown though it was never saved, has not been shown on real processes. See [known-2](known-2.md).
