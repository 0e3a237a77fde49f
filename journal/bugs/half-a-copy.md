# A copy that was cut short brought a deleted record back

**Found by** the keepers' simulator. In seed 270,065,271 of `SegmentSimulationTest`, a node served with one record more than its log had.

**Cause.** A node with an empty disk writes a full copy straight into its cache, and the watermark last. A start cleared the cache if it had no watermark.
But a keeper's copy of the log's very beginning is empty, and taking it wrote a watermark too. If the entries after it did not come, and the node then crashed
during another keeper's copy, the next start kept those records. The following copy overwrote all but those that had been deleted meanwhile.
Only a later start would have compared the records with their digest. 0.5.0 and 0.6.0 have the same test for a watermark.

**Fix.** A start clears any cache that is at the log's beginning. An interrupted copy now clears it too, as a failed one did.

**Tests.** `RestoreTest.aCrashInACopyThatFollowsAnEmptyOneLeavesNoRecord` and `anInterruptedCopyLeavesNoRecord` fail without the fix.
That class's disk used to drop its watermark at each write that had none, which a real one does not.
