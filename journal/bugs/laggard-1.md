# laggard-1: a restart of the other end let a burst of settlements past the hubs' credit

**Found by** a model that tested the fix of [brink-7](brink-7.md) on real processes. It was never released.

**How it showed.** A desk settled 4,500 forwards through slow hubs, and the other end was stopped for a minute once it had agreed. All were signed within seconds of its return.

**Cause.** A settlement took its credit, and then waited unsigned to hear the other end. The idle hub granted more, places timed out, and a settlement that had once had one kept its right to be signed.

**Fix.** An unsigned settlement that has lost its place waits again. Closes gain places only by ending promptly. They also cross a line of the other end's, with four first places, so one that is off cannot take all of a hub's.

**Tests.** `OldMailTest.soDoesABurstWhoseOtherEndRestartsOnceItHasAgreed` and `LatePeersTest.closesWithAnEndThatIsOffGainNoPlacesAndLeaveOthersTheirs`.
