# lead-replicas: `plan` printed a stack trace for a wrong number of replicas

**Found by** running `plan` with `--replicas=1`.

**Cause.** The number was checked only after `Placement` had dealt out the machines by it.

**Fix.** `Placement` refuses any number but 3 and 5 first, in one sentence. It costs nothing.

**Test.** `PlacementTest.refusesOtherNumbersOfReplicas`.
