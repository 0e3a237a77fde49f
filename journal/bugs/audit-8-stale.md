# audit-8: a summary counted twice a stake that a stale close gave back

**Found by** a model's reading, as the case that [audit-8](audit-8.md) left, and then shown in the simulator. It was not run on real processes.

**How it showed.** A hub claimed an end's channel at the version from before a lease, and neither the end nor its keepers answered. For between 10 and
20 blocks after the end came back, its summary's figures added up to one stake more than before. No money moved wrongly.

**Cause.** The ledger pays the stake out with the free balance of the version that stood. The lease went on counting it until it had a verdict, and so
did `ListMoney`. A proxy that the ledger paid out of such a channel was also counted twice, for as long as the channel owed anything.

**Fix.** `WriteOffs.hasComeBack` says whether a proxy's money has come back. `StaleProxies` takes that off the totals, and `LeaseViews` off what is
locked.

The ledger tells only the number of the version that stood, and that may be a refused or crossed proposal of the party's own. So each lease notes every
such proposal that had its proxy. A neighbour could refuse without end, so a lease stops offering once it has noted 128. A version that overtakes a
proposal also has its channel written when it counts. Otherwise a restart took it for one of 0.5.0, whose leases were told nothing.

**Tests.** `StaleCloseSummaryTest`. These failed while a lease noted only its first offer:

- `aStakeIsCountedOnceThoughItsProxyWasRefusedJustBeforeTheStaleVersion`
- `aStakeIsCountedOnceWhicheverOfItsRefusedProposalsStands`, for the two versions that lack the proxy
- `aStakeIsCountedOnceThoughTheLastVersionBeforeARestartFollowedARefusal`
- `aProxyThatIsAlwaysRefusedIsOfferedOnlyAsOftenAsItsLeaseCanNote`

**Cost.** A stale close reads all of its channel's leases at once, and each then takes about 100 bytes of heap until its proxy ends. Each refused or
crossed proposal writes its new leases and its channel once more, and adds a few bytes to those leases. A lease whose proxy is turned down 128 times
within its one window does not arm, and is refunded like any other.

**Where the node cannot know.** Releases up to 0.5.0 noted only the number of a channel's last overtaken proposal. If one of the party's own versions up
to that number stands, no record says whether it had a later proxy. So the node gives no such stake as
fact. Until the channel is empty it is in the summary's `in_doubt`, and in no other figure. It is then booked as returned, with a text that says that it may
have been lost, and the contract has `payout_in_doubt`. 0.8.0 counted it as locked too, and left the payout unmarked.
`StaleCloseSummaryTest.aStakeIsCountedOnceThoughAnEarlierReleaseSignedTheStaleVersion` and
`EmptyChannelTest.aPayoutThatSuchARecordCannotTellIsGivenAsInDoubt` check the two.

**Wrong guesses.** Teaching `Exposure` about channels would not do. It is worked out again at each load, so a close would have unbalanced the totals.
To go on offering past the bound, and doubt the rest, would let the same cheat who closes the channel bring the wrong sum back.
