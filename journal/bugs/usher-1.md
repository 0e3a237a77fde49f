# A leader behind NAT that cannot be dialled locked out each follower that restarts

A model found it as it tried to break [limit-2](limit-2.md)'s fix, which caused it.

**How it shows.** The replicas call from other addresses than their listed ones, and the leader's port closes. It leads on. A follower that restarts does not
come back, and once both have restarted there is no block until the port opens. 0.7.0 goes on.

**Cause.** `Passes` kept a proof only in memory, so a restarted follower refused the leader's entries.

**Fix.** A proof now outlives the restart of either side, as [the design](../proving-replicas.md) explains. A replica keeps each seat's last proven process
in `data/passes`, and one that lacks it asks the other replicas.

**Test.** `BehindRoutersTest.aFollowerThatHasLostItsDiskFollowsALeaderThatCannotBeDialled`.

**Cost.** One small file, and one signature to check for each connection between replicas.

**Since 0.9.0** such a replica [counts as down](limit-2.md#removing-the-feature), so this fix and its tests are gone.
