# audit-8: a summary counts twice a stake that a stale close gave back (open)

**Found by** reading, as the case that [audit-8](audit-8.md) left, and then shown in the simulator. It was not run on real processes.

**How it showed.** A hub claimed an end's channel at the version from before a lease, and neither the end nor its keepers answered. For between 10 and
20 blocks after the end came back, its summary's figures added up to one stake more than before. No money moves wrongly.

**Cause.** The ledger pays the stake out with the free balance of the version that stood. The lease goes on counting it, since `Exposure` knows nothing
of channels, and `WriteOffs.endProxy` runs only once the lease has a verdict. By reading, a proxy that the ledger does pay out of such a channel is
also counted twice, until its lease has its turn and it is certain what the channel still owes.

**Fix.** None was tried, for want of time. Holding the summary back, as audit-8 does, would hold it for a whole window. `Exposure` would have to leave
out the proxies that a closed channel has paid or never had.

**Test.** `StaleCloseSummaryTest`, which is expected to fail.
