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

A party that has had a channel counts only by proof. Its node, under the identity that the ledger lists, names the keepers in its open log, and a
majority of those follow a replica. For a party that is away there is no proof, so an operator must name it.

| option | verdict |
|---|---|
| Any three followers of the account, while no old process dials | Built first, and wrong. [Former keepers still follow](bugs/porter-1.md), and so can a cheat. |
| Keepers drop the accounts of nodes that have left | A keeper that was off during the change never learns of it, and a cheat would not obey. |
| Keepers show a list that the log's key signed | An old list is signed too, and the ledger knows no log's key. |
| Members publish their keepers on the ledger | It could spare a later upgrade the names. No release so far has done it, so it proves nothing now. |
| The node names the keepers in its config | An old backup names former keepers, and a fresh edit names empty ones. |
| The node names the keepers in its open log | Chosen. |

## When it applies

It applies while the edition in force is older than the program's, and ends for good with a file at each replica. One that lacks the file learns of
the end from any other. A release that changes the greeting must therefore also have a new edition.
