# The ledger names a node's last recovery

## The problem

Every rule of the keepers' log rests on any two quorums sharing a keeper. `recover` breaks that on purpose: the node goes on without keepers that it declares lost, and nobody tells them. If they
come back, they are a quorum for the records from before the recovery. An old backup then restored those ([steward-4](bugs/steward-4.md)), and a replaced copy went on from them
([steward-7](bugs/steward-7.md)).

## The options

None was measured, since they differ in what they close.

| option | why it won or lost |
|---|---|
| `recover` says that the old keepers must forget the node. | They are out of reach just then, and belong to other people. |
| The node goes on sending its later seal to them. | The replaced copy may reach them first, and the node's machine may be lost before they return. |
| A copy stops if the ledger has more of its transfers than its records. | Most of what a node confirms never reaches the ledger. |
| A copy stops if the ledger lists it at another address. | A restore may keep the address, and a client may publish any. |
| A new transaction and status name the last recovery. | It is the plainest, but protects nobody before the next edition. |
| Every start publishes its epoch. | Each takeover would cost a fee and a block. |
| **A recovery puts a mark in the revision of a party's listing.** | The ledger has always let a revision rise by any amount, and every release adds one to it. So it needs no format. |

## The rule

A copy goes on only from records that have the last recovery which the ledger names.

- The first entry after a yes that gives up keepers or saves also writes a new mark. So no crash can leave a recovery without one.
- So does the first entry of a restored copy, since the copy that it replaces may wake among blank keepers ([doubter-2](bugs/doubter-2.md)).
- A copy whose records have a mark that the ledger lacks publishes it before it loads its parties. A standby finishes that if it takes over.
- Every start asks the ledger just before its first entry. Our first plan was to look when the parties load, which costs nothing. But by then the copy has written a later epoch at the old
  keepers, and that log would win over the true one once the operator named today's keepers.
- A copy also asks [before it signs an epoch](who-may-sign.md), unless all of its keepers agree.
- A copy that serves sees the mark in a block before its parties do, and stops as if its keepers had fenced it.
- A yes to `recover` that gives up saves makes a higher mark. That is the way out if the later keepers are gone too.

| bits of the revision | hold | why |
|---|---|---|
| 14 | The recovery's number | It is one more than the ledger's. An epoch's time would not do, since a later recovery may have an earlier clock. |
| 8 | Random bits | A recovery that died before it published must lose to another with its number. |
| 20 | A tag under the log's first key | A party may have borne another node's mark, and somebody may hold one party's key and not the log's. |
| 20 | Later changes of the listing | Old releases and `keys new-identity` keep the mark without knowing of it. |

Keepers and TLS identities sign no transaction, so neither a liar nor a stolen identity can make a mark. One party bears it: the first of the keys file's first 16 that can pay the fee.

## What it costs, and what is left

A recovery or restore costs one fee and a block. If none of those parties can pay, the node waits for a transfer. A start needs the ledger before it refills keepers, and makes up to 16 more queries, in one
round trip. A standby with a fresh view makes none.

A replaced copy that is cut off from the ledger signs until its view is stale, and answers queries until it sees the mark. A recovery that 0.9.0 made has no mark, and 0.9.0 obeys none. A node
that has no party on the ledger yet publishes its mark at a later start. The fields allow 16,383 of either, and a million changes of the bearer's listing after each.
