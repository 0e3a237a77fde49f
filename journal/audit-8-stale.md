# audit-8: a summary counted twice a stake that a stale close gave back

**Found by** a model's reading, as the case that [audit-8](audit-8.md) left, and then shown in the simulator. It was not run on real processes.

**How it showed.** A hub claimed an end's channel at the version from before a lease, and neither the end nor its keepers answered. For between 10 and
20 blocks after the end came back, its summary's figures added up to one stake more than before. No money moved wrongly.

**Cause.** The ledger pays the stake out with the free balance of the version that stood. The lease went on counting it until it had a verdict, and so
did `ListMoney`. A proxy that the ledger paid out of such a channel was also counted twice, for as long as the channel owed anything.

**Fix.** `WriteOffs.hasComeBack` says whether a proxy's money has come back. `StaleProxies` takes that off the totals, and `LeaseViews` off what is
locked. A party used to doubt every later proxy if any of its proposals had been crossed since the stale version. Now each lease notes its own.

**Tests.** `StaleCloseSummaryTest`.

**Cost.** A stale close reads all of its channel's leases at once, and each then takes about 100 bytes of heap until its proxy ends. A crossed proposal
writes its leases once more.

**What a party cannot know.** The ledger tells only the number of the version that stood. If that may be the very proposal in which a proxy was first
offered, or a later one before the proxy counted, the stake is counted as locked until the channel is empty. The same holds for crossings under 0.5.0.
In the later case the summary counts the stake twice, and that is still open. To tell the cases apart, a party would have to store which of its
proposals had each proxy. `StaleCloseSummaryTest.aStakeIsCountedOnceThoughItsProxyWasRefusedJustBeforeTheStaleVersion` shows it, and is expected to fail.

**Wrong guesses.** Teaching `Exposure` about channels would not do. It is worked out again at each load, so a close would have unbalanced the totals.
