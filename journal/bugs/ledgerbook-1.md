# A node whose syncs hung went on paying, with no audit trail

A model that tested real processes found it, in one run. It hung the syncs in a node's folder with a preloaded library, made transfers for 20 s, and
killed the node. 25 of 26 `DONE` transfers had no audit entry, though the keepers were well and the node said that it was ready.

**Cause.** `SavedTrail.append` synced each batch to the node's own disk before it sent it. That file is only a safeguard for when the keepers are away,
but it stood in front of them.

**Fix.** The disk and the keepers get a batch side by side, and `append` returns once either has it. The cost is one short-lived thread for each batch.
A time limit on the sync was weighed and not built, since a slow disk would then lose entries while the keepers are away.

**Test.** `SegmentsTest.entriesReachTheKeepersThoughTheNodesDiskHangs`.
