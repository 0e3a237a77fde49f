# A follower stayed with a very slow replica while others were fast

A model found it by reading this release's fix for slow lines, which caused it. A test in one process then showed it. It was not run on separate processes.

**How it showed.** One replica's line carried 10 KB a second, and the other two were fast. A follower that had begun a snapshot there had no view a minute later.
A node or keeper could so fall a dispute's window behind.

**Cause.** `Following` never leaves a stream while bytes arrive, since its own line may be the slow one.

**Fix.** When a stream lags by 8 s in mid-transfer, `Races` asks another replica for the same blocks, for a quarter of the lag, and again whenever the lag
has doubled. The follower moves only if that one gets ahead. A least rate would have been simpler, but would abandon every transfer on a line below it.

**Test.** `LongTransfersTest.aFollowerLeavesAReplicaThatTricklesForOneThatIsFast`. Its first form passed without the fix, and so showed nothing. It now slows
the line only once the transfer is under way, and fails without the fix.

**Cost.** On a slow line of its own, a follower shares that line with a race for up to a quarter of the time.
