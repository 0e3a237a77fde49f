# a-lost-unit: a value that is posted just after the upgrade from edition 1 loses its unit

**Open.** It was found as [a race of `KeptMachineTest`](two-races-of-a-kept-machine.md), which now avoids it.

**Cause.** Edition 1 has no units, so a publisher drops them until its node has seen the block of the upgrade. Trust then leaves a forward on that index to a person, until a value has its unit.

**Test.** `AcrossUpgradesTest.aValueThatIsPostedJustAfterTheUpgradeKeepsItsUnit` is expected to fail. No fix was tried.
