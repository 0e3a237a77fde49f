# Holding the ledger after an upgrade

0.8.0 changes messages, records and ledger items, and a model's test showed that 0.7.0 cannot read all that it writes. So the greeting is 3, and the
two releases refuse each other. A keeper that stays behind then defends nobody, which [cost an absent member $50,000](bugs/limit-6.md) in a test of the
last upgrade. These options were weighed by reading, and only the last was built.

| option | verdict |
|---|---|
| Let old keepers follow the new ledger | They cannot read new items, and every later release would have to keep the old wire. |
| Refuse only `replica upgrade` | Windows run from the first block, under the old edition too. |
| Refuse new claims against undefended accounts | It misses disputes that are open already, and deadlines. |
| Lengthen those accounts' windows | That is a ledger rule, and the ledger is still at the old edition. A lease's hops also depend on each other's deadlines. |
| Make no block | Chosen. It lengthens the stop that an upgrade has anyway, and needs no rule. |

## Who counts as defended

The ledger does not know an absent member's keepers. It does see which accounts each follower asks for. So a party that has had a channel needs three
followers besides its node, since any three keepers include one of each quorum that saves.

Anyone can follow an account, so a cheat could pose as three keepers. It cannot silence the true ones, which go on dialling with the old greeting. So
while any such process has dialled in the last ten seconds, no party whose node is away counts as defended. Two cases are left: a cheat poses as keepers that
are switched off, or as those of a node that runs and so reports them missing. A stranger can prolong the hold, until an operator names the absent.

## When it applies

It applies while the edition in force is older than the program's, and ends for good with a file at each replica. One that lacks the file learns of
the end from any other. A release that changes the greeting must therefore also have a new edition.
