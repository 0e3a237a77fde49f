# upgrade-1: an open failed because a party on its path restarted

**Found by** the full form of `RollingUpgradeTest`, and once by `UpgradeCheck`. An open failed with `EXPIRED`, `NO_PATH` or `RATE_TOO_LOW`, and the
words "the time ran out". No money was lost.

**Cause.** A lease must arm within a window, and the second end joins none after half a window. The first end repeats its offer after 3, 6, 12 and
24 blocks. So in the test, whose window is 40 blocks of half a second, a second end that was away for over 6 s refused the next repeat as late. With
the default clock that took 24 s. The first end then blamed the path, and never tried it again. Most traders have no other path at the same price.

**Fix.** Once a lease is slow to arm, the first end pings all its parties. If the lease then runs out of time, and one of them was silent meanwhile
or the first end itself restarted, it asks the second end again and takes the same path. It does so only if the hubs answer by then, and within
the open's four tries. `InterruptedOpens` decides that.

**Weighed.** [The journal](../rolling-upgrades.md#an-open-and-a-restart) has the options.

**Test.** `RestartedOpensTest` kills each of three parties at each message of an open, for 15 to 70 blocks.

**Cost.** An open whose second end goes for good while its lease is arming now waits until it expires, as it does if that end goes a moment sooner.
A re-route or a change of collateral still fails in this way, and is sent again.
