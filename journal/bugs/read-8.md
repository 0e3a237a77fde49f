# read-8: `plan`'s heaps were below what the manual asks for

**Found by** a model that read the manual of 0.5.0 against the code.

**How it showed.** On the default hosts of 4 GiB, a replica with a host to itself got 2,252 MB, where 400,000 hand-offs needed 3 GB. A keeper beside a node got
750 MB, where the full market has finished only with 768 MB.

**Cause.** `Placement` gave out 55% of a host's memory by fixed weights, whatever each process needs.

**The first fix**, in 0.6.0, gave replicas small hosts to themselves as soon as four others remained, and gave a keeper its 768 MB first. That left four to six
hosts, where some replica must share 4 GiB with a keeper and a node.

**Fix.** A replica [now needs 1 GB](../ledger-memory.md). Replicas and keepers get what they need first, if the nodes beside them keep 512 MB each. One
replica took 400,000 hand-offs through to their payouts in 1 GB, in either form, with at most 626 MB live. No whole network has run an exit on such hosts.

**Test.** `PlacementTest.theFewestHostsOfTheUsualSizeGetThoseHeapsToo`.

**Cost.** A node beside both has 512 MB, where it had 750. `plan` still takes smaller or more crowded hosts, for small networks, and then says which heap is
short. Folders that were planned earlier keep their `jvm.toml`.
