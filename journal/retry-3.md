# retry-3: a node refused its own disk after a power cut in a change of identity

**Found by** a model that tested this round's fixes. The fixes of ops-1 and store-11 caused it together.

**How it showed.** The power failed in a node's first start under a new identity, when only one keeper had the new log. That keeper came back last.
From then on the node died at each start, saying that its disk may be another node's. No record was lost.

**Cause.** `Succession.hasBegun` heard two empty keepers, so the node caught up under its old identity again, which added an entry to its disk. The two
keepers meanwhile copied the new log from the first. `Restore.requireAdoptable` then saw a disk of another identity that was ahead of keepers with
records.

**Still open.** No fix was tried, as it was found in the round's last half hour. The node has to tell keepers that hold only its own first refill from
keepers that hold entries of the new identity, and their positions alone do not show that.

**Test.** `LastCopyTest.aChangeOfIdentityGoesOnAfterAStartThatOnlyRefilledTheKeepers` fails with that refusal, and is expected to.
