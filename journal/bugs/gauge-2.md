# One operator split the ledger with `replica replace`, and members followed it

A model that tested the work on 0.8.0 found it. The leader's operator replaced both other replicas with spares, on its own machine alone. It then had
a majority, named an issuer, and issued $1,000,000,000 that a member's node showed. The other two went on with another chain.

**Cause.** A replacement is an edit of a config, outside the log, since it must work with no quorum. Nodes took new holders on one replica's word.

**Fix.** A client that is told of other keys first asks the replicas that it knows. If most of them confirm, with a quorum, that they sit among other
keys than those, it learns nothing and leaves the teller. `replica replace` also refuses to unseat one of a bare majority that serves, which an honest
slip could do too. No rule can keep an operator from running a private fork from hand-edited configs.

**Test.** `OneKeyTest.aFollowerLeavesAReplicaThatAloneNamesOtherHolders`. The command's refusal is shown by the script alone.

**Cost.** At a change of replicas, each client calls every replica once. Its blocks may wait up to 8 s if a silent one would decide the count.

**What is left.** A client that cannot reach the honest majority for those 8 s believes the teller, as it must when a lost machine has taken the
quorum with it. An operator that does this is a replica that lies, which is outside the stated trust.
