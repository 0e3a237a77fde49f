# read-12: one dead replica and one restart stop a ledger of three

**Found by** reading the manual of 0.5.0, and then shown by a model that tested the code for 0.6.0. **It is open.**

**How it showed.** With one replica down, a second was killed and restarted. No block was made until the third was back. Nothing was lost.

**Cause.** A starting replica treats its disk as old, and so needs both others (`Standing`, `Ballot`).

**Why no rule covers every case with three replicas.** Take two histories in which A is silent and B has just started. In the first, B's disk is current and A is dead.
In the second, A and B confirmed a block that had not reached C, and B then came back on a copy of its disk from just before. B's disk and all that C
knows are the same in both. If B and C go on in the first, they also go on in the second, and lose a confirmed block to one bad disk.

I had thought that C could rule the second out if it had led throughout. It cannot. While B seems to be restarting, C hears nobody, which is also
what it hears while it is cut off and A and B elect a leader. B could promise never to go on with A alone, but a ledger whose A comes back as C is cut
off would then stop with a majority running. So three replicas must either stop in one of these cases or lose a block in the other, and they stop. Five
replicas do not have the problem. `plan` makes five where it has the hosts, and a running ledger can [grow](../changing-replicas.md).

A model that reviewed this page found it too strong for the case that was reported, in which A goes first and B and C run on. They could pledge that
neither goes on with A alone, but only while A's port refuses connections, since a starting A needs both anyway. C could then vouch for B.

A later model weighed that, and did not build it. A firewall's reset, or a proxy that is down, refuses connections just as a dead process does. So A may
be alive, and come back as C dies. B must then keep its pledge and stop with a majority running, or break it and let C vouch for a disk that may be old.
A pledge that lapses only shortens that stop, and the restart must then fit within it. After a crash, C can vouch only at that price.

One case has no such price, and is not built either. A replica that stops in good order could leave its last term and entry with C, to be compared once
with its disk at its next start.

**What changed.** A waiting replica's status now names the commands that end the wait.

**Test.** `ReplicatedLogTest.aRestartBesideADeadReplicaDoesNotStopTheLog` is expected to fail. `aBadDiskAndALaggardCannotOutvoteTheOnlyCopy` is the
second history.

The other half, a contract that freezes when one end is away for four minutes, is by design, and I did not work on it.

## The known issue

One replica of three is down, and a second restarts. The ledger stops until the first is back. Nothing is lost.

**What to do.** Run five replicas, as `plan` does with five hosts. A running ledger can [grow](../../docs/operator.md#adding-and-removing-replicas).
