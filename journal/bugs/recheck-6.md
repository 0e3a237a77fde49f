# recheck-6: a mark that 0.5.0 took by reference failed when it was repeated under a reused reference

**Found by** a model that tried to break the fixes for 0.6.0 on real processes.

**How it showed.** After the upgrade the contract was settled and another opened under its reference. The mark's repeat was `FAILED`. No money moved.

**Cause.** `ContractNames.meaning` found an older release's request by its record, and a mark has none.

**Fix.** If a mark's reference is unclear, the node looks for its id among the recent and signed steps of each contract with that reference. If it is
in none, and one of them may have forgotten it, the answer is `TOO_OLD` and not `INVALID`.

**Test.** `NamesAndRatesOnNetworkTest.aMarkWhoseReferenceWasNotSavedGivesItsFirstOutcome` and `suchAMarkThatMayBeForgottenIsNotCalledInvalid`.

**Cost.** A mark with an unclear reference reads the book once more.
