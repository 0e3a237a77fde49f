# read-4: one lying keeper hides a save while its honest holder is away

**Found by** reading the manual of 0.5.0, and then shown by a model that tested this round's code. **It is open.**

**How it showed.** A payment of $50,000 was saved at keepers A and B while C was paused. The node lost its disk, A was paused, and B went back to an
old disk and lied that it was current. The node started without the payment.

**Cause.** `Hearing` gives up on a silent keeper after 2 s.

**Why three keepers allow no fix.** Take two histories. In the first, the payment was never made, B and C are honest, and A is dead for good. In the
second, A and B saved it, B lies, and A is slow. The node has no disk, and C saw nothing of the payment in either. B sends in the second exactly what
it sends in the first, which needs no forgery, since the node signed all of that. So the node gets the same bytes in both. It must start in the first,
and therefore starts in the second. An unsynced disk after a crash is no better than an empty one here.

Waiting for A keeps every such node down beside one dead keeper, and saving at all three stops it altogether. Quorums that share an honest keeper
need four keepers, with three to a save. The table of trust in docs/protocol.md excepts this case.

**Test.** `UntrustedKeepersTest.aLiarCannotHideASaveWhileItsHonestHolderIsAway` is expected to fail.

The other half, a version that is shown though it was never saved, has not been shown on real processes, and I did not work on it.
