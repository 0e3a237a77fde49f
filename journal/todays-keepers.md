# Who knows a node's keepers today

A node's list of keepers was written down in four places: its config, its backup, each keeper's config or `admitted/` file, and the seal of every entry of its log. Only the
last is always current. [member-6](bugs/member-6.md), [member-13](bugs/member-13.md), [limit-10](bugs/limit-10.md) and [member-3](bugs/member-3.md) each came from believing one
of the others.

## The rule

The latest seal says who the keepers are. A config says what its operator wishes now. Any other copy only says whom to ask.

- A keeper's `admitted/` file is a hint. It overrides nothing, and the keeper rewrites it from the log.
- A backup's list is nobody's wish. `LatestList` follows seals from it, and the node does not start until a quorum of the last list has answered.
- Commands still read a node's list from its config, since that is the wish that they edit. `restore` was the one way for an old list to get there.
- For replicas the one place is `KnownSeats`. `BoundariesTest` lets no command read a config's list, but the three classes that edit it.

## Options that lost

| option | why not |
|---|---|
| The node applies again whenever its list changes. | It may be off when a keeper moves or is restored. |
| `keeper replace` edits `admitted/`. | The running keeper writes those files too. A move goes in the keeper's config, which has one writer and is watched already. |
| A fixed order of addresses, with the log's first. | The log is wrong while its node is off, and the operator's note is wrong after a later move. They take turns instead. |
| Those turns for configured nodes too. | An operator may name a private address or a proxy on purpose. |
| `restore` fails unless keepers answer. | The keepers may be on the same machine, and start with the node. |
| `restore` asks an invitation's keepers. | The member may have no invitation, and it need not name the right keepers. |

## The check

`RandomProceduresTest` runs eleven procedures on real processes, in an order that a seed gives: a join, a keeper's move, its replacement, its restore from an old backup, `replan`, other keepers
for a guest and for a founder, another replica, a new identity, a standby, and a node's restore. All but the join have a random process killed beside them. After each, every
member must have its last save and the right keepers, and must pay. It then stops everything, and starts all but the members. Each keeper must become current for each of its
members, which is what it takes for "defended"; it sends no stale claim. It kills servers, and no command.
On the code before these fixes, its first seed failed at the restored keeper. With them, eight seeds passed before `replan` and the replacement were added, and three after.
