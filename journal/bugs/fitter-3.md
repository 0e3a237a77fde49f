# fitter-3: giving a keeper another address, as the guide said, took it out of service

**Found by** a model that followed the operator's guide on real processes.

**How it showed.** `keeper replace` was run with a keeper's old and new cards on its own machine. It retired the keeper, and pointed the nodes at an address where nothing listened. The keeper's data stayed.

**Cause.** The command took a process that still listens at the old address for a copy that was left behind. The guide did not say to change `listen` first. `replica replace` did the same.

**Fix.** A process that keeps its key is never retired. While it listens at the old address, `replace` changes nothing on its machine, and says what to do. The command cannot tell whether the new address is
this machine's, so it does not change `listen` itself. The guide now has that step.

**Test.** `RewiringTest.aProcessThatStillListensAtItsOldAddressIsNotMoved`.

**Cost.** After a move to another machine, the operator must stop the old copy and take its folder away.
