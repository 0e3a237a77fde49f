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

**What is left.** Raft outlasts replicas that fail, and not one that lies. A program that is written to speak Raft with a seated replica's key can
still propose a forged entry, or pose as a leader and send any snapshot. That is by reading. Checking proposals at the leader would close only the
first, so it was not done. Obeying a key only on a connection that the process at its seat's address vouches for would stop a copied key, but not a
host that was broken into, and replicas that can dial only one way would stop working. The whole cure is a Byzantine protocol.
