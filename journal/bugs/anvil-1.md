# An unproven replica made no majority for a block, so any one death stopped the ledger

A model found it on real processes, as it tried to break [usher-4](usher-4.md)'s fix. A follower behind a router could not be dialled, and came back with an
empty disk. When another replica then died, no block was made. 0.7.0 went on.

**Cause.** A block needs a majority to answer the leader's probe, and that probe only dialled. So a replica that could not be dialled counted only by
becoming the leader, which an unproven one may not. `StolenKeyTest` had tested the log, and no blocks.

**Fix.** The probe and the reading of clocks are now calls between replicas like any other, and so take the relay.

**Test.** `BehindRoutersTest.blocksGoOnBesideAnUnprovenReplicaWhenAnotherDies`.

**Cost.** By reading, the probe had kept [a thief](limit-2.md#what-cannot-be-fixed) from helping to make blocks. Beside a leader that is cut off from the other
replicas it now can, and windows then run for members who cannot reach that leader. The alternative was to give up the promise that a majority goes on.

**Since 0.9.0** such a replica [counts as down](limit-2.md#removing-the-feature), so this fix and its tests are gone.
