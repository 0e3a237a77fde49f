# `replica admit` did not end, and said that the newcomer was copying, when the newcomer could be dialled but could not dial out

A model found it as it tried to break the fixes to changes of replicas.

**How it shows.** The newcomer's outbound firewall rejects calls to the replicas. `admit` prints "Waiting, since the newcomers are copying the ledger", and has not ended after 75 s. The newcomer's own status does say `cannot_dial`.

**Cause.** The newcomer never learns the terms (`Standing.floor`), so it refuses each APPEND, but it answers PROGRESS. `Newcomer.hear` counts any
answer as well, `GroupChanges.carryOut` keeps resetting Ratis's staging timeout, and `SeatChange.carryOut` resets its own patience at each accepted request.

**Fix.** A newcomer that has not learnt the terms ten seconds after its start says so in its `Progress`, and the change is given up with that cause. One
that cannot prove the leader now refuses PROGRESS as it does APPEND, and so counts as not answering. That second case is by reading.

I did not count every refused append as trouble, since a sound newcomer refuses them while it loads a large snapshot.

**Test.** `FaultsInAChangeTest.aNewcomerThatCannotDialIsGivenUpAndSeatedOnceItCan`.

**Cost.** None.
