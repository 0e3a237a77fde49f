# warden-1: 0.8.0 served on a folder of 0.9.0, and the node's contracts were then destroyed

**Found by** a model that tested upgrades and procedures in 0.9.0.

**How it showed.** Machines rebooted into 0.8.0 before the upgrade was finalised, and traded on. Back on 0.9.0 the payer's node stopped at every start with `Malformed`, also on its keepers' records.

**Cause.** 0.9.0 wrote deltas under edition 4, and 0.8.0 rewrote their bases without seeing them. The next start folded each old delta onto the new record, and saved the result.

**Fix.** A node writes no delta before edition 5 is in force. Each delta names its base, and is folded onto no other. From edition 6 on, the cache has a format that earlier releases refuse.

**What it does not do.** Before edition 6, 0.8.0 still opens the folder, since it checks nothing that 0.9.0 would let pass. A delta that 0.9.0 itself wrote names no base. [The decision](../checked-where-used.md#keeping-080-out) has both.

**Test.** `DeltasTest.noneIsWrittenUnderAnEditionThat080CanServe`, `aDeltaIsDroppedAndNotFoldedOntoAnotherBaseOnceTheStoreIsKnownToBeWhole` and `aPageOf090IsFoldedUnlessItsDeltaPlainlyDoesNotFit`.

**Cost.** Four bytes for each delta. Under edition 4 the keepers' logs are as large as in 0.8.0.
