# A machine that booted late threw out its replacement

This covers runner-3.

**How it showed.** A hub's machine failed, and the hub was restored on a spare. The first machine booted for a moment and fenced the spare, which
stayed down. No copy ran until a person came.

**Cause.** Every start fenced, whether or not another copy was at work.

**Fix.** A start first [asks the keepers](../standbys.md#the-rule). A disk that signed the latest epoch goes on at once. One that signed an earlier
epoch goes on only if they say that the other copy is silent. Otherwise it becomes the standby if its config names one, and exits as fenced if not.

A node with no standby whose disk has never signed an epoch still fences at once. That is how an operator moves a node whose old copy cannot be
stopped. So a failed machine that boots with an empty disk still replaces the spare.

**Test.** `StandbyTest.aMachineThatBootsLateLeavesItsReplacementAlone`.
