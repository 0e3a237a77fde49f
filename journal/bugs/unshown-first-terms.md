# The audit took a term that had never counted for one that should have won

**Found by** a full-size run of `naps.toml`, in which a node of traders is paused among 300 resizes a second.

**How it showed.** Nine leases were "decided on less than their first end holds". No money was lost, and no contract was killed. A shorter run with a
fuller message showed one more: a lease voided on an empty claim, whose first end held its first term. Keepers had answered 114 other claims in that run.

**Cause.** The first end signs last, so it [saves the term sealed](unsaved-signatures.md), and shows it to its keepers in a second write. Paused between the two,
it holds a term that nobody else can show and that it has not relied on. The hubs rightly get VOID. The audit was older than that rule, and compared the
verdict with whatever the first end exports. The nodes' records of both runs were gone, so the cause of those ten is inferred.

**Fix.** The audit excuses a voided first term only if no contract names the lease and a fault held its first end at the lease's arm-by.
