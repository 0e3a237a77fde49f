# Recovery needed the name service, and a failed dial was never reported

This covers field-4, field-9 and field-1.

| id | how it showed | cause |
|---|---|---|
| field-4 | With names down, a stall of 5 s blinded a hub and its keepers, and it lost $50,000 to a stale claim. | Each dial needed a look-up. |
| field-9 | A node that had bound 127.0.1.1 said that it was ready, and nobody could dial it. So did one whose name's first address was dead. | Only a name's first address was used, and the cause of a failed dial was dropped. |
| field-1 | A process was cut off for good if its proxy's name came late or moved. | That name was looked up once. |

**The fix** is [one rule for every dial and port](../dialling.md), in `net`. The problems `cannot_dial`, `host_name` and `loopback` give the cause, for
every kind of process. A node that is published under a name, or a forwarded address, also dials itself once a minute.

**The tests.** `HostNamesTest` takes a peer and a proxy through five outages: no such name, a look-up that hangs, and a wrong address that refuses, is
silent or has another identity. `NameOutageTest` restarts a whole network while no name resolves, and moves money on it.

**The cost** is one small file, which is written only when a name's address changes.

**A later case.** Keepers then began to dial the peers that a node lists, and treated those names as their config's. Enough that hang took every thread
that looks up the replicas, and enough changes would have pushed the replicas out of the address book. Listed names now go with strangers' names
(`HostNamesTest.namesThatAPeerListsDoNotHoldUpThoseOfTheConfig`).
