# delta-2: one flipped bit and a switchover spoilt a node, its standby and all four keepers

**Found by** a model that tested the storage of 0.9.0.

**How it showed.** A bit flipped in a serving copy's `MANIFEST`. After a switchover and one back, it served four contracts without their payments. Its standby then set a sound disk aside, and no keeper's copy could be proven.

**Cause.** A copy that is replaced opens its database again, but `Restore` skipped the check since the process had made one before. A standby also took any difference from a seal for its own damage.

**Fix.** Every opening is checked. A standby compares its records with their own digest before it gives them up, and otherwise keeps them and stops following. See [the decision](../checked-where-used.md),
which also says when a spoilt node can be recovered.

**Test.** `RestoreTest.aCopyThatHasServedChecksItsDiskBeforeItStandsBy`, `aSoundDiskOutlastsAnEntryThatWasSignedOverDamagedRecords` and `aDiskThatDiffersFromItsOwnDigestTooIsSetAside`, and `DamagedCacheTest`.

**Cost.** After each switchover the scrubber compares the former copy's records once, at its usual pace.
