# The audit took a term that had never counted for one that should have won

**Found by** a full-size run of `naps.toml`, in which a node of traders is paused among 300 resizes a second.

**How it showed.** Nine leases were "decided on less than their first end holds". No money was lost, and no contract was killed. A shorter run with a
fuller message showed one more: a lease voided on an empty claim, whose first end held its first term. Keepers had answered 114 other claims in that run.

**Cause.** The first end signs last. If it is paused before that write reaches its keepers, the hubs rightly get VOID, and it saves the term when it wakes.
It has never relied on that term, but the audit compared the verdict with whatever the first end exports. The nodes' records of both runs were gone, so the
cause of those ten is inferred. We first blamed a pause between [a sealed write and a showing write](unsaved-signatures.md), but in the simulator a first term took one write.

**Fix.** The audit excuses a voided first term only if neither end's latest version names the lease, and a fault held its first end both at the lease's arm-by and at its claim.

**Tests.** `UnshownFirstTermsTest` kills or cuts off the first end at each point, in an open and in a move. In `PlantedErrorsTest`,
`aVoidedTermIsExcusedOnlyIfUnnamedAndItsFirstEndWasDownAtArmByAndAtTheClaim` checks the excuse's limits.
