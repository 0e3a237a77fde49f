# core3-5: a hub counted on a neighbour that could not save

**Found by** a model that tested the party on real processes, before 0.6.0 was released.

**How it showed.** Two of an idle end's keepers were paused, and its hub left a lease. The hub handed off so that this end had to repay it, waited out
its patience, and closed the channel. No principal was lost.

**Cause.** The hub asks with a channel's ping, whose answer needed no save. [core3-2](core3-2.md) was the same mistake for a contract's ping.

**Fix.** A party that has saved nothing in this block or the last writes the channel's record when it is pinged, so its answer waits for that save.

**Test.** `UnsavingNeighbourTest`.

**Cost.** Pings can make an idle party write in one block of two. A hub that cannot save now counts as silent, so its neighbours' policies can close
their channels with it.
