# read-6: leases that never arm keep newcomers out, and a restart forgets what a neighbour has cost (open)

**Found by** a model that read 0.5.0's documents. Both halves were shown in the simulator, and not on real processes.

**Newcomers.** Neighbours that borrow nothing yet share one half of a hub's onward channel. A lease that needs more is let in unless the channel is
resting after such leases failed. A neighbour that first fails with large opens and then fills the half with small ones had a newcomer's open refused
as "too busy", with 60% of the channel free. It paid nothing. The flood had to be steady: with two opens a block, the newcomer got in at a dip.
`TornOpensTest.opensThatNeverArmDoNotKeepANewcomerOut` is expected to fail.

**Restarts.** With one restart, torn opens cost a hub 130 cents where the bound is 64. The count of open leases that earn no fee is rebuilt at a start
(exit-4.md), but the fees that were paid are not. `TornOpensTest.aRestartDoesNotRenewWhatTornOpensMayCostAHub` is expected to fail.

**Not yet tried.** Make the rest apply to the neighbour whose leases failed, and not to the channel. Keep the fees that a neighbour has cost in its
channel's record, which is written for a hand-off anyway.
