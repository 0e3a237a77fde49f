# One trader with too many marks held up the repayment of its hubs

A model that tested 0.8.0 found it. With the busiest trader at twice its capacity, an exit of 12,543 leases took 163 s in place of 13.

**Cause.** A channel's messages waited behind marks, in the order that they came. A channel has one version out at a time, so a large one waited out the whole queue
several times, and [that queue had nearly stopped](swamp-2.md). A full mailbox also paused every connection that delivered to it, even a quiet hub's.

**Fix.** Mail is [read by class and sender](../overload.md#admission-and-classes-in-090), and that about channels and leases has four times the share of new work. A
sender is paused only for its own mail of that class.

**Test.** `MailboxTest`.
