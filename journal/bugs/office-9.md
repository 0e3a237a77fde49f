# office-9: a curve passed in the wrong unit, after one in the right unit

**Found by** a model that tested real processes. A publisher with no index values had posted C5 by the tonne. Its next curve was sealed by the day, and a desk's book missed $90,000.

**Cause.** Only index values said which indexes and units a publisher has.

**Fix.** Earlier curves say so too. They also check the unit and spelling of an index's first value, and supply a unit that is left out.

**Cost.** A publisher that posts only curves must confirm each new index after its first curve.

**Test.** `CurvePostsTest.earlierCurvesSayWhichIndexesAndUnitsThereAre`.
