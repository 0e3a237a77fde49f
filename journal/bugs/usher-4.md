# With one follower behind NAT that cannot be dialled, the leader's death stopped the ledger

A model found it as it tried to break the fixes to changes of replicas. [limit-2](limit-2.md)'s fix caused it.

**How it shows.** A follower calls from another address than its listed one, cannot be dialled, and has restarted. All three are ready. The other follower is paused
for one second, and the leader is killed. The two that are left are connected, and make no block for 40 s. Neither's status says that a candidate is unproven.

**Cause.** The unproven replica's acknowledgements count, so it can have the longest log. It refuses its vote to the shorter one, and `Desk.serveUnproven` refuses its own VOTE.

**Fix.** A restart is proven if it has the same data folder and calls from the same host as the last proven process. A founder is proven by founding
the ledger, even if it could never be dialled. [The design](../proving-replicas.md) has the options. Any other caller is named in the warning
`replica_unproven`, with what to do.

**Test.** `BehindRoutersTest.oneThatCannotBeDialledLeadsAfterAllHaveRestarted` and `aFounderThatCouldNeverBeDialledLeads`. Two more there show that
neither the folder nor the host is enough alone.

**Cost.** Someone who has a replica's whole folder, and is behind the same router, can lead while that replica is down.

**Since 0.9.0** such a replica [counts as down](limit-2.md#removing-the-feature), so this fix and its tests are gone.
