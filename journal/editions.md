# Rules change by a ledger entry

## The problem
In 0.4.0 a replica's program decided the rules. A pot under a kind of contract that the replicas lacked was refunded. Once they were upgraded,
replaying the same log paid the gain instead, and $60,000 moved with no transaction. With one old replica and two new, balances depended on whom a node asked.

Earlier changes to the rules had been keyed on the form of the log's tick (`blankClaims`, `packsHandOffs`). That kept old logs replaying, but the leader's
program still chose the rules at each block, so a mixed group forked, and nothing covered the kinds of contract.

## Options
| option | what is wrong with it |
|---|---|
| Go on with a flag in each tick | A new leader changes the rules by winning an election. Nodes cannot see which rules are in force. |
| An activation height in each replica's config | Two configs can differ, and that is the same fork. |
| Start every ledger at the first edition, and have the leader upgrade a new one before block 1 | A node that starts at height 0 sees the old edition and refuses opens for a block. It also makes the leader's program decide once more. |
| **The edition is state. The genesis names the first, and a log entry names each later one.** | Chosen. |

An edition is a number for the ledger's own rules and the names of the added kinds of contract. It can only grow, since a pot may wait for any kind.
A genesis of format 1 means the first edition, so its id is unchanged. Under that edition blocks are byte for byte those of 0.4.0, and nodes and keepers of both releases can follow it until the operator upgrades.

A wrong first try: `adopt` put its status among the pending changes. An image taken between the entry and the next block does not hold those, so a replica
that restored it made a different block. The status now carries its height, and the block at that height announces it. `EditionsTest` restores an image at that point.

Two programs with different code under one name are not caught by this. The replicas' digests catch them.

## Blocks' times
A statement's row moved by 48 s after an outage, because its time was counted back from now.

| option | cost |
|---|---|
| A time in every block, copied into every event | About 6 bytes an event, and nothing for the other heights that are shown: deadlines, fixings, old events. |
| A time in every block, all kept | 16 million a year, in every snapshot. |
| **A status only when a block is more than a second, or one block, off the beat** | One for each outage. Every past height has a final time, to that tolerance. |

Times may go back. Making them monotonic would let one leader whose clock is a year ahead spoil every later block.
