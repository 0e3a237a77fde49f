# An idle `lost_segments` line deleted a sound segment at every keeper

**Found** by a model, on real processes, from a lead that another had by reading.

**How it showed.** A config named a segment that the node and all its keepers had, and nothing happened. The node later started on an empty disk, over slow
lines. It retired the segment, and all five copies were deleted.

**Cause.** A segment counted as missing as soon as the node's disk lacked it, before any keeper had been asked.

**Fix.** The line acts only once a fetch has failed at every keeper, and a quorum of the saved list has answered that it lacks the segment.

To wait for all of them would be stricter. But a keeper that is gone for good cannot be replaced until the segment is given up, so each would wait for the
other. A quorum of lost copies is also just where the promise on segments ends.

**Test.** `SegmentsTest.aSegmentIsGoneOnlyOnceAQuorumSaysThatItLacksIt` failed without the fix.

**Cost.** It asks the keepers nothing more than it did.
