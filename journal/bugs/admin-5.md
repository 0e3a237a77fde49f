# admin-5: a second replacement of a replica stalled on an old invitation

**Found by** a model that tested the operator's tools during the work on 0.6.0.

**How it showed.** Two replicas were replaced in turn with one invitation. Every command exited with 0, and the second new replica waited for a quorum for as
long as it was watched.

**Cause.** `replica add` copied the invitation's list, which still named the first dead replica. `keeper add` and `join` copied the same list.

**Fix.** Those commands now ask the ledger who its replicas are, by a new request that a replica answers once a quorum has confirmed it
(`Invitation.upToDateFor`). If none answers, as with replicas of 0.5.0, they take the list in the machine's own configs, and the invitation's only on a new
machine. A waiting replica names the peers that it cannot reach.

**Test.** `RestartsTest` replaces a replica, and then adds another on an empty machine from the first invitation.

**Cost.** With no replica in reach, those commands wait 15 s.
