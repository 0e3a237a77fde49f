# quorum-5: a segment that was given up went on blocking reads

**Found by** a model that tested 0.7.0. With a damaged segment in `lost_segments`, `ListAudit` failed with `NOT_READY` until a second restart.

**Cause.** The start had opened the segment's table. `Segments` dropped open runs only if a name had left the list, and a retired segment keeps its name.

**Fix.** The runs of any segment that is no longer listed as it was are dropped. Other runs stay meanwhile, so no read sees a gap.

**Tests.** `SegmentsTest.aSegmentThatIsGivenUpWhileOpenHoldsUpNoRead` fails without the fix. The script and its control hold.

**Cost.** None is known.
