# Keepers go to the ledger for an end that is off

**The problem.** Mandates let an end switch off, but only its node could end an option ([caveat-1](bugs/caveat-1.md)) or a spare lease
([caveat-2](bugs/caveat-2.md)). Keepers can send what the node signed beforehand. But a keeper that lies keeps all that it has ever seen, and must
cost its owner nothing by that.

| option | verdict |
|---|---|
| `down` waits for such steps | It does nothing for a power cut. |
| Keepers hold an ordinary claim and hand-off | One liar could freeze every contract that ever took a step, and burn a bond on each. |
| A notice that takes no bond, and that an answer undoes | It was built first. A liar still cost its owner a cent for each contract and lease. |
| The same, with no fee | The ledger cannot tell a liar's notice from one that its signer sends, so anyone could fill its disks for nothing. |
| No fee, and no record once it is undone | The ledger must remember the version shown, or the option comes back. |
| The same notice, taken only from two of the keepers that it names | Chosen. One liar can send nothing, and every notice pays its way. |

Only the third and the last were built.

A replica knows a keeper by its TLS identity, and counts senders in memory. So the rule is no part of the ledger's state, and whoever verifies the
history sees only the owner's signature. Keepers use different replicas, so they send notices to them all.

Notices can still be undone, since a keeper that is cut off from its node is honest and out of date. A keeper that starts waits for half a window before
it sends any, in which to catch up. Some of the simulator's schedules have two keepers that send any old notice at any time.

**A wrong guess.** The lease of a move that was not yet signed first got an unconditional notice. With two stale keepers that handed off a lease which had
since come to back the contract. It then got the same notices as a signed move, which [froze a healthy contract](bugs/notice-of-a-failed-move.md). It now has an
inquiry. Another wrong guess was that an end must [claim for itself](bugs/notice-costs-a-claim.md) under a notice that it cannot answer.

**What it costs.** The bugs' pages count the signatures and writes, and speed was not timed. A node that is stalled for over four minutes with a step
undecided now finds its contract frozen, where it used to ask the other end once more. A cheat can show a stale contract version by a notice with no bond
at stake. That needs the same answer as a claim, and is rationed with claims.
