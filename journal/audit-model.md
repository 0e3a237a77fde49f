# How the audit knows what is owed

**Problem.** The audit should work from the record and the blocks alone, but nodes renew, re-route
and close leases by themselves, and they go on doing so while they are read. On a fast clock a busy
hub is never still. These options were weighed on paper; only the one chosen was built.

**Getting a consistent picture.**

1. Stop the ledger, so that nodes stop signing. That needs control of the processes, and it audits
   a state that no user sees.
2. List a party's leases and channels, and start again if its last event has changed. A hub that
   renews tens of leases a second would never pass.
3. Add up each party's events by proxy. Any prefix of them is consistent, so a channel read in
   between must equal one of the running sums. Chosen. The events are the node's own word, so each
   proxy's sum is held to the model, each channel's to the neighbour's signature, and the whole to
   the ledger.

**Leases that have ended.** A node deleted a lease a window after its deadline, and the heights
that fix its interest went with it.

1. Have the drill export ended leases all through the run. That adds load to what is measured, and
   misses whatever a node deletes just after a restart.
2. Have the first end keep the lease as long as its events. Chosen: a desk's statement had interest
   lines that named leases which it could no longer look up, so the product needed this anyway.

**Timing the exit.** Asking 200 hubs ten times a second is 2,000 calls a second, and streaming their
events is several for each hand-off. Only the slowest hub matters, so the drill polls one that is
still owed and asks the rest when it is done. Reading the node for this showed a flaw: a summary
could carry a new height with totals from before that block, which would have timed a hub as repaid
too early. Its height is now the latest that its totals include.

**A wrong guess.** The first `cheats.toml` aimed `withhold` and `half_signed` at one hub, and the act
found nothing to try: a hub that returns no signatures leaves nothing half signed.
