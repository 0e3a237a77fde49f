# member-3: a keeper that was restored from its backup dropped the members that it had admitted

**Found by** a model that tested 0.7.0. Two keepers were restored in turn from the files that the manual listed. Each said "ready", and their member could save no more.

**Cause.** Only `admitted/` said whom a keeper serves. The manual listed neither that nor `offer.toml`, and no backup could keep up with it.

**Fix.** The manual lists both. A node's identity now signs its application too, and each keeper stores that. A keeper that hears nothing from a peer about a guest's log hands
the application to that peer, which checks it against the ledger as if the node had come itself. So a member gets its keeper back while it is off.

**What would not do.** The log's keys alone had signed an application, and the connection vouched for the identity. To take that from a third party would have let anyone
fill a member's place with another log.

**Tests.** `OldListsTest.aKeeperWhoseBackupLacksAMemberGetsItBackWhileItIsOff` fails without the fix, and `AdmissionsTest` has the forged applications. The script reads a
page of the manual that has been renamed. A copy with the new name holds, and so does its control.

**Cost.** One of a member's keepers can take a place for it at any other keeper. A restored keeper is ready for some seconds before it hears of members that its backup lacks.
Those that 0.7.0 admitted have no stored application, so `admitted/` must be backed up once after the upgrade.
