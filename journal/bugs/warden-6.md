# `replan` let a standby give its leaked identity to a keeper

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** A standby had missed a change of identity. `replan` chose the keeper beside it, which then served the leaked identity and refused the real one for good.

**Cause.** An agent that gave a copy its new list also made the machine's keepers serve that copy's identity. They noted the right one as replaced.

**Fix.** An agent changes only the list. [Keepers get the identity of the serving copy](../stated-roles.md#which-identity-keepers-are-given), and `replan` names any copy that has another.

**Test.** `ReplanTest.aCopyWithAnotherIdentityGivesItToNoKeeperAndTakesItFromNone`.

**Cost.** `replan` does not finish until that copy has the new files. While no copy serves and the files differ, it leaves that node's keepers as they are.
