# The second end could run up the first end's interest by re-routing

**Found by** a model that tested 0.7.0.

**How it showed.** An untrusted second end re-routed over 40 times in 30 s. The first end paid 35% a year, where it had accepted 24%.

**Cause.** A re-route that named no hubs was granted with no approval, though both leases earn while a move lasts.

**Fix.** Every re-route by the second end is an ask. A person is shown its interest, and trust counts that.

**Test.** `StepCostsTest.theSecondEndMovesALiveLeaseOnlyAsOftenAsTrustHasRoomFor`.

**Cost.** A second end cannot change hubs alone. It can still hand off alone.

**Not chosen.** One free move a term would need a saved counter. It would also bound little, since one move's spare lease can earn for longer than a term.
