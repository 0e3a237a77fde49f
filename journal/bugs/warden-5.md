# `replan` left a returned keeper with a node's old identity

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** A keeper's host was down while a hub got a new identity. When it was back, `replan` exited with 0. The keeper still served the old identity, and refused the hub.

**Cause.** `replan` compared only a keeper's list of peers, and took a node with no `keeper_change` to have its keepers.

**Fix.** It compares the identity too, and gives the keeper [that of the serving copy](../stated-roles.md#which-identity-keepers-are-given). It waits while a node has `not_admitted`. A dropped
keeper forgets a log under whichever identity it has for it.

**Tests.** `NodeStateTest.aKeeperWithTheRightPeersIsStillToldOfANewIdentity` and `aNodeLacksItsKeepersWhileOneRefusesIt`.

**Cost.** None.
