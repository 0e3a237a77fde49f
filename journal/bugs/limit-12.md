# A hub that no other node could reach was never replaced by its standby

A model that tested 0.7.0 found it. The serving copy kept its keepers and the ledger, and every open through it failed.

**Cause.** A standby went only by whether the keepers saw saves.

**Fix.** A serving copy with a ready standby saves a record while it hears no other node. The standby reads that in the log, and
tries the node's relays. It takes over once it has heard another node for 10 s.

The first try failed the finder's script. Quiet connections send no keep-alives, so the dead ones looked open. The second poked them until they
closed, and failed the test, since a standby that was cut off too took over before its own had. A copy now pokes a few, and goes by what it hears.

**Options that lost.** Neither was built.
- To resign whenever no peer is heard. Two copies would take turns for as long as their peers are down.
- To have the standby dial the serving copy. That fails for a healthy copy behind a router, and succeeds on a local network that has lost its uplink.

**Cost.** There is one more kind of record, and up to eight small frames a second. A copy that still hears even one node is not replaced.

**Test.** `CutOffCopyTest.fromTheOtherNodesButNotIfTheStandbyIsToo`.
