# read-8: `plan`'s heaps were below what the manual asks for

**Found by** a model that read the manual of 0.5.0 against the code. I checked its arithmetic, and ran no mass exit on those heaps.

**How it showed.** On the default hosts of 4 GiB, a replica with a host to itself got 2,252 MB, where 400,000 hand-offs need 3 GB. A keeper beside a node got
750 MB, where the full market has finished only with 768 MB.

**Cause.** `Placement` gave out 55% of a host's memory by fixed weights, whatever each process needs.

**Fix.** A replica that is alone gets up to 75% of its host, as far as 3 GB, since it has no RocksDB. A keeper gets 768 MB first, if the nodes beside it keep
512 MB each and no replica shares the host. Replicas get small hosts to themselves as soon as four others remain. So seven or more default hosts get what the manual asks for. On fewer, a replica shares 4 GiB with a keeper and a
node, and those heaps do not fit. `plan` then says which is short, and the manual no longer says that any four such hosts will do.

**Test.** `PlacementTest.hostsOfTheUsualSizeGetTheHeapsThatAMassExitNeeds`.

**What is left.** Four to six hosts of 4 GiB have no such plan. A node and its keepers take four hosts, so some replica must share one, and its 3,072 MB
and a keeper's 768 MB leave 256 MB for the JVMs, RocksDB and the system. `theFewestHostsOfTheUsualSizeGetThoseHeapsToo` is expected to fail.

**Cost.** A node beside a keeper has up to a few hundred MB less. On seven to eleven small hosts, nodes and keepers have three hosts fewer. Folders that were planned earlier keep their `jvm.toml`.
