# tally-3: an old copy of a node gave a new keeper an identity that had been replaced

**Found by** a model that tested the fix of [latch-1](latch-1.md) on real processes. The case of a backup was found by reading.

**How it showed.** After `keys new-identity`, `keeper use` or `keeper replace` ran on a copy that still had the leaked identity: a standby, or a folder that was
restored from an older backup. A keeper that had never had that identity took the fresh line for a change of identity, and shut the present one out.
[tally-1](tally-1.md) had closed this only at keepers that remembered the old one.

**Cause.** Nothing in a line can show which identity is the later, and nothing in a folder shows that it is old. Only the ledger knows.

**Fix.** Both commands first ask the ledger where the node's parties are listed. If that is under another identity, they sign nothing and tell no keeper of their
machine. If the ledger does not answer in 10 s they sign nothing either. They then tell their machine's keepers only if the node has no standby, and none of
those keepers has another identity for its log. The exception is a node with no standby whose log may still begin by itself, which is within an hour of `plan`,
`join` or the `up` that lets it begin. Its keepers must be changeable before any ledger runs, and no backup restores such a folder.

**What failed.** At first only a copy that named a standby asked. That took "has no standby" for "has no other copy", but every backup is another copy. The next try
refused `keeper use` whenever the ledger was silent. `LostSiteTest` failed, since it gives a node new keepers while its whole machine is down.

| option that lost | why |
|---|---|
| Only the line of `keys new-identity` may change an identity. | A new keeper that got the old copy's line first would then refuse the right one. |
| Only a copy that serves may sign. | A node that has lost half of its keepers cannot serve, and must name new ones. |
| `keys new-identity` refuses a node with a standby. | It adds steps in the middle of a leak, and the removed standby's folder could still sign. |
| The keeper's machine asks the ledger. | A node that has only just joined is not listed, so no listing would prove nothing. |
| `restore` refuses a backup with an old identity. | Such a backup may be the only copy of the parties' keys, and `keys new-identity` mends it once it is restored. The identity can also change after the restore. |
| `restore` leaves a mark, and only marked folders ask. | It is one more file, and misses a machine's image or a folder that was copied by hand. |

**Tests.** `TwoCopiesTest.aStandbyWithAReplacedIdentityNamesItToNoKeeper` and `norDoesAFolderThatWasRestoredFromAnOlderBackup`.

**Cost.** While the ledger is down, no line can be had for a keeper on another machine, and each command waits 10 s for each node.
