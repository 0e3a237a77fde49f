# Keepers admit nodes by themselves

## The problem

Joining 0.6.0 took about ten commands at up to six firms, four of them `keeper serve` by each keeper's owner. The options below were weighed by argument,
and only the chosen ones were built.

## Who may have a place

| option | why not |
|---|---|
| Anyone who asks | Identities are free, so one stranger fills every keeper. |
| A secret in the invitation | Each keeper must first be told of it, which is a command again. |
| **An account that the ledger lists under the node's identity** | Chosen. It costs a registration, and needs nothing new on the ledger but a look-up by key. |

A registration costs $5, so $500 can take a keeper's hundred places. That denies newcomers that keeper, and harms no node that it serves. Places are
never promised beyond half of the free disk, and each follows at most 100 accounts, since a keeper's one stream from the ledger names at most 200,000.

The log's keys must sign for the identity too. Otherwise a member could apply with another's log id, and read or hold that log.

What a keeper has admitted is beside its config, and not in `data`. A keeper that lost its disk would otherwise forget a member who is switched off,
which is when that member needs it.

**A wrong guess.** `keeper forget` first refused only the node's identity. `LogKeyTest` then failed: a node that was leaving a thief's saves behind
applied under its new identity, and got the thief's log back. A keeper now refuses the log.

## Where offers are listed

On the ledger, or by gossip among keepers, anyone could list a thousand keepers under a thousand names, and two of a newcomer's four would soon be one
stranger's. The invitation already has to be trusted for the genesis, so it lists the keepers, and only their places and names are asked live. The cost is
that an invitation from a small member offers only its own four.

## The backup

It holds keys and settings, and no records. An old copy of a channel's state is what loses a bond, and the keepers already prove that theirs is the
latest. Keys are in clear inside its encryption, so that a restore never needs a second passphrase that was on the lost machine.

## The details in 0.7.0

A node applies by itself to each keeper in its config, also after a change of its keepers or its identity. The keeper admits it if the ledger lists
one of its parties under its identity, and the keys of its log have signed for that identity. A node in the keeper's own config is served by that
entry, whatever the offer says.
