# After a change of replicas, commands went by a config's first list

Three models that tested 0.7.0 found it, as chain-3, member-7 and twin-9. A fresh backup restored a node that never found the ledger, a new standby
dialled only removed replicas, and `keys new-identity` failed.

**Cause.** A process keeps what it learns in `data/replicas`. The backup left that out, and three commands read the config.

**Fix.** A backup holds what the node has learnt. `standby`, `keys new-identity` and the making of a keeper ask `KnownSeats`. An invitation goes by the
process on its machine that has heard of the latest change, and no longer by the first.

**Test.** `TodaysReplicasTest`. Its last test reads the commands' sources, and fails if another uses a config's list. The accessor could not be hidden,
since the config is a record that TOML is mapped to. The script of member-7 was ported to gather a majority's approvals,
and a second model checked the port.

**Cost.** None. A backup of 0.7.0 still has only its config's list.
