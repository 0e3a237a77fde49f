# doubter-1: a yes to recover undid a later recovery that it had not shown

**Found by** a model that tried to break the fixes of 0.10.0 on real processes, before its release.

**How it showed.** A site failed with a node and three keepers, and the node was recovered elsewhere. The site came back with those keepers empty, and its operator ran `recover`, as `status` advised. That stopped the sound copy, and a request paid twice.

**Cause.** A node asks the ledger for [its last recovery](../recoveries-on-the-ledger.md) only once its keepers would let it start, so `recover` could not show it. Yet any yes that gave up saves was taken as leave to outrank it.

**Fix.** Only a yes that was shown the later recovery outranks it. After any other the node reports `superseded`, and a second `recover` says what would be lost.

I did not have the node look the mark up while it waits for its keepers. Its own disk may be empty then, so a rightful restore would be called superseded.

**Test.** `LeftBehindTest.aYesThatWasNotShownTheLaterRecoveryDoesNotUndoIt`.

**Cost.** Giving up a later recovery can take two runs of `recover`.
