# square-1: an open failed in the block that paid a lone withdrawal

**Found by** the simulator, in 2 of 23,000 new seeds. One of them fails without this round's fixes at the limits too. It was not shown on real processes.

**How it showed.** An open on a chosen path failed with "a channel has too little free", though the channel had room a moment later. It cost nothing.

**Cause.** When a hub has been paid alone, that money counts both as withdrawn and as locked until the two remove its proxy. An open waits for such a window to end, and so began at just that moment.

**Fix.** It waits for that block too.

**Test.** `LoneWithdrawalsTest.andForThatPaymentToBeSquared`, with both seeds.
