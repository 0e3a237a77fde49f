# recheck-6: a mark that 0.5.0 took by reference fails when it is repeated under a reused reference (open)

**Found by** a model that tried to break this round's fixes on real processes.

**How it showed.** After the upgrade the contract was settled and another opened under its reference. The mark's repeat was `FAILED`. No money moves.

**Cause.** `ContractNames.meaning` finds an older release's request by its record, and a mark has none.

**Fix.** None yet. It could look for the id among the recent steps of each contract with that reference.

**Test.** `NamesAndRatesOnNetworkTest.aMarkWhoseReferenceWasNotSavedGivesItsFirstOutcome`, which is expected to fail.
