# Replicas that went back to their planned folders began a second ledger

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** A network of four hosts confirmed a transfer of $50,000. Every host then restarted on its planned folder. `status` exited with 0, and neither the node nor the ledger had the transfer.

**Cause.** Replicas on empty disks that heard of no election began a ledger, at any time. The node asked that ledger whether it had ever served, and so [its guard](sifter-5.md) passed.

**Fix.** Such a replica takes part in no election until [its operator tells it to begin](../permissions-in-memory.md), or until another replica shows that there is a ledger.

**Tests.** `StartingRulesTest` and `FirstStartTest`.

**Cost.** The one command of a first start, which the nodes need too.
