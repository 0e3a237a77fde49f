# retry-3: a node refused its own disk after a power cut in a change of identity

**Found by** a model that tested the fixes for 0.6.0. The fixes of ops-1 and store-11 caused it together.

**How it showed.** The power failed in a node's first start under a new identity, when only one keeper had the new log. That keeper came back last.
From then on the node died at each start, saying that its disk may be another node's. No record was lost.

**Cause.** `Succession.hasBegun` heard two empty keepers, so the node caught up under its old identity again, which added an entry to its disk. The two
keepers meanwhile copied the new log from the first. `Restore.requireAdoptable` then saw a disk of another identity that was ahead of keepers with
records.

**Fix.** The disk's [junctions](retry-2.md) show where its log has stood. A keeper whose log ends at such a place, or with the first entry of a start
from there, holds only this disk's own refill, and no longer counts against it. The keeper still checks the origin and its own saves before it takes a refill.

**Test.** `LastCopyTest.aChangeOfIdentityGoesOnAfterAStartThatOnlyRefilledTheKeepers` was expected to fail before. It now also has the case in which the
keepers got the start's first entry.

**Cost.** None.
