# room-3: a stranger can keep a margin step off hubs that do not lend to its contract

**Open.** [The design](../protective-work.md#what-is-left) has what was considered.

**Found by** a model, while it fixed [brink-3](brink-3.md). It was shown only in the simulator, with each of the stranger's leases counted as 65,536.

**How it showed.** A portfolio was handed off, and its only path had two hubs. A stranger's larger leases along that path never armed, and used up what the second hub lets the first one cost it in 48 hours. The
call passed with no step. While the portfolio was still on those hubs, the step was made.

**Cause.** A hub keeps a place only for a contract that pays it interest. It cannot tell any other contract's lease from a cheat's, and it cannot check who is behind its neighbour.

**What it takes.** The stranger must do this on every path between the ends, and no hub may have a channel with both. With the usual limits that is over 16,384 offers for each pair of hubs, and 256 more for each $500 that
the first borrows from the second. Leases that merely hold a channel's share only delayed the step in four trials.

**Test.** `KeptOutStepsTest.andReturnsToThemAfterAHandOff`, which is expected to fail.
