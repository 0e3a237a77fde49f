# A hub's decline was sent once, and a failed move was not tried again

**Found by** a model that tested 0.7.0.

**How it showed.** A hub drained while a first end's node restarted. That end never heard of it, and 11 to 15 of its 20 leases were handed off hours after
it was back. If the second end was the one away, the only try to move failed.

**Cause.** Both the message and the move followed from the news of a decline, and not from the saved fact.

**Fix.** While a lease is declined, each hub up to the decliner repeats that to its left once a window. The first end tries again after half the time
that is left until the hand-off's slot, but after at least a window and at most an hour.

**Test.** `MissedMailTest.aContractLeavesAHubThatDeclinedWhileAnEndWasOff`, for each end and each of two hubs. All four failed before the fix.

**Cost.** A declined lease that does not move is visited once a window until its hand-off. That was not measured on a large drain.

**Not chosen.** A first end could ask about every lease at each start, but a start now leaves resting leases unread, and a message can be lost with no
restart. An acknowledgement would stop the repeats, at the price of a new message and a new field in the record.
