# brink-3: a stranger's stuck leases keep out a large margin step

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** Six small leases that never armed had every try of the step refused, and the portfolio was closed out.

**Cause.** `UnarmedLeases.admit` lets a large lease in only if its neighbour has no other unarmed one, whoever that is for.

**Fix.** A lease may take more than its share if it is larger than its neighbour's other unarmed leases in that channel together. A stranger could still prevent that with large leases, so a hub also keeps a place for the next lease of each contract that it lends to. [The design](../protective-work.md) has the options.

**Test.** `KeptOutStepsTest.evenBesideAStrangersSmallOnesThatNeverArm` for the first rule, and `CrowdingTest` for the second. `ReservedPlacesTest` bounds a cheat.
