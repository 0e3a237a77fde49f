# With one follower behind NAT that cannot be dialled, the leader's death stops the ledger

A model found it as it tried to break the fixes to changes of replicas. It is open, and has no test yet. [limit-2](limit-2.md)'s fix caused it.

**How it shows.** A follower calls from another address than its listed one, cannot be dialled, and has restarted. All three are ready. The other follower is paused
for one second, and the leader is killed. The two that are left are connected, and make no block for 40 s. Neither's status says that a candidate is unproven.

**Cause.** The unproven replica's acknowledgements count, so it can have the longest log. It refuses its vote to the shorter one, and `Desk.serveUnproven` refuses its own VOTE.

**Control.** Without NAT, the two go on.
