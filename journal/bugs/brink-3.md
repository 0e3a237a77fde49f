# brink-3: a stranger's stuck leases keep out a large margin step

**Open.** No fix has been tried.

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** Six small leases that never armed had every try of the step refused, and the portfolio was closed out.

**Cause,** by reading. `UnarmedLeases.admit` lets a large lease in only if its neighbour has no other unarmed one, whoever that is for.

**Test.** `KeptOutStepsTest.evenBesideAStrangersSmallOnesThatNeverArm`, which is expected to fail. Its large lease is that of an open, which meets the same limit.
