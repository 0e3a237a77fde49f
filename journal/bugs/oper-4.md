# oper-4: a node that a thief had fenced stayed down under its new identity

**Found by** a model that tested the operator's tools during the work on 0.6.0.

**How it showed.** After a second copy had fenced a node, the steps for a leaked identity failed at `keelrow restart`, and again after `down` and `up`.

**Cause.** The supervisor never started a fenced node again. And a fenced node halted without closing its disk, so that was refused as after a crash.

**Fix.** `restart` starts a fenced node if a change of its identity is under way. A fenced node syncs all that it has confirmed, and marks its disk as
fenced. Such a disk may begin the new log although the keepers show a later run, if the operator has moved `previous-identity.pem` away.

**Test.** `ProceduresTest.aNodeThatAThiefHasFencedGoesOnUnderANewIdentity`.

**Cost.** A fenced node exits one sync later.

**Later.** `status` showed such a node only as `down`. It now also gives the fault `fenced`, from the mark on the node's disk, and the same test checks that.
