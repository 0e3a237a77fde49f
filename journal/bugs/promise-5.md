# promise-5: one party had three live contracts under one reference

**Found by** a model that tested the promises on real processes during the work on 0.6.0.

**How it showed.** A desk approved `T1` from two counterparties and opened its own `T1` with a third. The reference then named none of them.

**Cause.** A contract that a party had accepted held its reference only against that counterparty, on purpose, while the manual promised one contract
for a reference.

**Fix.** Every contract holds its reference against everyone. A blotter's sale whose id is held says by which contract, and is not shown as opening.

**Test.** `ReferencesTest.aContractThatWasAcceptedHoldsItsReferenceAgainstEveryone` and `BlottersOnNetworkTest.aSaleWhoseIdAnotherContractHoldsSaysSo`.

**Cost.** An offer under a reference that another counterparty's contract holds cannot be approved, and must be made again under another. Contracts that
already share a reference stay as they are. Once one of those ends, a third counterparty may be able to use the reference.

**Wrong guesses.** None.
