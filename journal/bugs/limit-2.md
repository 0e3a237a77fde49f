# A copy of one replica's key named an issuer, and so made money

A model that tested 0.7.0 found it. From a copy of one replica's folder it ran `replica upgrade --issuer`, and issued itself $1,000,000,000. The same
key could seat its holder's own replicas.

**Cause.** A replica took any request of its operator as the will of all, and the others only replicated it.

**Fix.** `Approvals` is the one gate for both kinds of change. A replica notes what its operator asks for, asks the others whether theirs did, and
acts at a majority. An approval names the rules or the version of the seats that it starts from. Otherwise one key could bring back a retired issuer
with the approvals that had first named it.

| option | why not |
|---|---|
| An offline key that the genesis names | Ledgers that exist have none, and it is a single key again. |
| Signatures in the log's entry, checked as it is applied | Seats' holders change by edits of configs, so replicas would not replay it alike. |
| Signatures in a file that operators pass on | It proves no more than asking does, and adds a format and a chore. |

**Test.** `OneKeyTest.anIssuerNeedsAMajorityWhoseApprovalsCountOnce` and `seatsChangeOnlyWithAMajority`.

**Cost.** Operators run the command on a majority of the machines. Approvals are in memory, so one must be given again after its replica restarts.

## A program that lies with the key

That left a program which speaks Raft with a copied key. It could propose a transfer that nobody had signed, name an issuer, or pose as the leader.

**Fix.** A key is no longer proof of a seat. Each process makes a secret at its start, and shows each other replica a pass that is made from it. The
other dials the seat's address, and asks for the pass's hash (`Passes`). While nothing answers there, a caller from that address's host counts too,
since it could as well listen there. Any other holder of the key is unproven. It cannot stand, send entries or snapshots, change or name seats, or
supply the archive. It may propose only batches, whose signatures the leader checks again.

**Test.** `OneKeyTest.aCopyOfAReplicasKeyForgesNoEntryAndDoesNotLead`, with the key's owner up and down, and
`aReplicaThatIsNotAtItsListedHostStillServesClients`.

**Cost.** A replica that could neither be dialled nor called from its listed host could not lead. That was [usher-1](usher-1.md) and [usher-4](usher-4.md),
and [proofs now outlive restarts](../proving-replicas.md).

## A program that lies in its replies

An unproven caller still collects the leader's calls while the key's owner is down. This page had said that nothing could be done about its false
replies. A second look by a model found that too strong. An unproven replica is needed only when the proven ones make no majority, yet it was believed
always. One reply with the highest possible term stopped the log, with both other replicas well.

**Fix.** `Unproven` holds the rule. Such a replica is sent an entry only once a majority of proven ones have it, and its vote does not count, until they
have got nowhere for three seconds. It is not believed to hold more than it was sent. It can raise the term once a minute, and never past 2^40.

**Test.** `StolenKeyTest`, with real Ratis replicas in one process. No thief was run against separate processes, and no test isolates the wait for votes.

**Cost.** If an unproven replica is needed, the ledger waits three seconds more when a follower dies, and six when the leader does. A thief can still
cause an election a minute.

## Removing the feature

A thief could still make a majority with each side of a long cut, since a replica that could not be dialled was promised a part and had nothing but its
key. In 0.9.0 such a replica counts as down. `DialBack` is the only proof, replies come only over connections that a replica dialled, and an unproven caller
may only read. `Unproven`, the relay of calls, the file `passes` and the four other grounds for belief are gone. `StolenKeyTest` went with them, since no
thief is sent a call to answer falsely.

**Test.** `BehindRoutersTest.oneThatCannotBeDialledMakesNoMajorityUntilItCan`, and `OneKeyTest`, whose thief now calls from the replica's own host.

**Cost.** A link on which only one of two replicas can dial is as good as cut.

## What cannot be fixed

- **A replica's own host.** Whoever runs code there is that replica, and as the leader can send any entry or snapshot. Three replicas cannot outlast one
  that lies: two majorities may share only the liar, who tells each another history. That takes four replicas and a Byzantine protocol, and is outside
  [the stated trust](../../docs/protocol.md#whom-you-must-trust).
