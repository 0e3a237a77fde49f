# vault-1: a keeper that served a node again forgot its own pledge

**Found by** a model that tested keepers on real processes, before 0.6.0 was released.

**How it showed.** Keeper A gave B an [idle pledge](../idle-pledges.md). The node was taken out of A's `serves` and added again, and later saved $50,000 at A
and C. A and the node lost their disks while C was paused. A counted on B's word, and the node was ready without the payment.

**Cause.** A node that came back to the list got new `Peer`s in the same life of its replica. A no longer knew of the pledge, and B had seen no restart to end it.

**Fix.** That of [vault-2](vault-2.md): the replica begins a new life, so the pledge ends as at any restart.

**The same mistake elsewhere.** A keeper also forgot its pledge to a peer that was replaced and then put back without a restart. Once it has dropped a
peer that may hold its pledge, it now believes a new peer whose first answer claims one, and takes it back.

**Tests.** That of vault-2, and `PledgeTest.aPledgeIsTakenBackFromAPeerThatWasReplacedForAWhile`, which failed before. That model's script passes.

**Cost.** That of vault-2.

**Wrong guesses.** I first meant to keep the `Peer`s while the node is off the list, which would have left vault-2.
