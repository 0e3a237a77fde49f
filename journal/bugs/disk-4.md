# disk-4: a node that refused to start answered no dispute

**Found by** a model that tested disk faults on real processes, before 0.6.0 was released.

**How it showed.** A node was killed just after a payment of one cent, and its keepers came back on empty disks. It refused to start for want of that
save. A stale claim then took $50,000, though the node's disk had the answer.

**Cause.** Every refusal of a start ended the process, and with it `StartingWatch`. The supervisor paused ever longer between starts, and each was
over about when the watch began.

**Fix.** `StartAttempts` catches every refusal of `Restore`, `Unsealed` and `IdentityTakeover`, inside the watch. The node stays up with the fault
`start_refused`, logs why and what to do, and tries again every 10 s. So it still comes up by itself once the cause is gone, as it did by restarts.
If its `records` folder was replaced meanwhile it ends, since its open files are then those that were moved away.

**Test.** `WaitingNodeOnNetworkTest`, in the two methods that begin `aNodeThatRefusesToStart`. They use the refusal for a last save.

**Cost.** A refused node no longer exits, so a supervisor sees it only by `/ready`. Each attempt reads all its records and takes a new epoch, as each
restart did, so a refused copy still fences one that runs elsewhere. The fault shows the last refusal until an attempt succeeds.

**Wrong guesses.** I first meant to wait for a restart with no further attempt. But a keeper's disk may come back with nobody at the node.

**A lead beside it.** By reading, a disk that was copied after a start had noted its epoch still had the mark of a stop in good order. With the identity
lost, such a copy would pass as the latest. A start now drops the mark first, unless it begins a new identity's log
(`aDiskThatIsCopiedDuringAStartDoesNotPassAsStoppedInGoodOrder`). The cost is that a start that is cut short counts as a crash. That left the copies of
[disk-5](disk-5.md).
