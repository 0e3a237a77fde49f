# known-3: a token got its limit back after a crash or a restore

It was known from the manual or the journal of 0.5.0, and a model showed it on that release.

**How it showed.** A token with a limit of $100,000 opened two forwards of $90,000, with a kill or a restore between them.

**Cause.** The count was rebuilt from the local audit trail, which is synced after deals are confirmed, and of which keepers have no copy.

**Fix.** The count is among the party's records, written in the same batch as the deal (`TokenUses`). A blotter's rows are counted and saved before
the rows are. What an earlier release counted is still read from the trail for 24 hours (`EarlierUse`), so the upgrade renews no limit. Revocations
are in [admin-1](admin-1.md).

**Test.** `TokenCountOnNetworkTest.theCountOutlastsTheDiskAndTheTrail`, and `TokensTest.whatOnlyAnOlderTrailCountedCountsForADay`.

**Cost.** The 24 hours are counted in blocks, so they last longer if the ledger stalls. A node that is starting shows no `at_risk`. A crash just as a
deal fails can leave it counted for its 24 hours.
