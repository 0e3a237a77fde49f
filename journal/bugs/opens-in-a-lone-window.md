# An open failed while its hub withdrew alone

**Found by** one seed in 14,000 of the simulator, whose open after the faults expired.

**Cause.** A hub signs nothing in a channel for the window of its lone withdrawal, and a lease has only half a window in which to reach its last end.
So the open did not wait, as the manual said, but failed. A member who wakes and trades at once is the likeliest to meet this.

**Fix.** An open begins its lease only once the lone windows on its path have ended. It waits only for those that were open when it was granted.

| option | why not |
|---|---|
| The last end declines a late offer as busy, so that it is tried again | An offer that is held past its arm-by would still fail, and each try locks money. |
| Wait for later windows too | A cheat could put an open off for a cent a minute. |

**What is left.** A window that opens just as a lease begins can still cost an open one of its tries, or fail it if it names its hubs. So can any window for a move.

**Test.** `LoneWithdrawalsTest.anOpenWaitsForItsHubsWindowToEnd`. Its first form had two hubs, and passed without the fix.
