# A hub's promised height left no time for a verdict after its channel closed

**Found by** seed 7006838 of the simulator, which failed `REPORTS_TRUE`. A model traced it. It was not run on real processes.

**How it showed.** A cheat kept back its signature on a proxy until the hub claimed the channel, and showed that version in the last block. The hub reported its
money back by block 97, but the lease's window ran to 99.

**Cause.** Once a channel was claimed, the report allowed for that claim's window and the payout. It assumed that the verdict had come before. A proxy that
first counts at the close has given its hub no reason to ask for one.

**Fix.** `LeaseViews.backBy` adds a window after the channel's claim while the lease has no verdict.

**Test.** `SchedulesTest.aPromisedHeightLeavesTimeForAVerdictAfterTheChannelCloses` runs the seed, which failed before the fix.

**Cost.** Such a lease's height can be a window later. No money moves at another time.
