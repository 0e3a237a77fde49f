# audit-8: a summary counted a block's payouts twice

**Found by** a model that checked a record of clients' requests on real processes, before 0.6.0 was released.

**How it showed.** While the ledger paid out the proxies of a hub's closed channels, one `GetSummary` had over $2 million both in `ledger.free` and
in `recovering`. A node that was catching up after a cut showed that for many blocks.

**Cause.** The account was booked as its block arrived. A hub's leases booked their payouts only when their turn came, and only with a fresh view. A
summary waited for neither.

**Fix.** `LeaseMachine` queues every payout, and each flush books at least 64, even with a stale view or during hand-offs. `Summaries` answers nobody,
the metrics included, while a payout or a channel's status is unbooked.

**Test.** `PayoutSummaryTest`.

**Cost.** A summary waits for the payouts that are queued, and the metrics leave a party out if that takes five seconds. A hub's paid lease may be
written once more.

**Wrong guesses.** Holding the reply until `height` had caught up looked enough. But that counts statuses taken in and not leases booked, and in a mass
exit the statuses never stop.

**Not covered.** A channel that closed at a stale version has [its own page](audit-8-stale.md).
