# After 50,000 small payments every cent needed a second approval

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** With $500 of the day's $50,000 used, by 50,000 payments of a cent, everything became a proposal.

**The cause.** The day's amount was counted as a trading token's limit is, with a record for each deal and so with a bound on deals.

**The fix.** What has passed alone for good is kept as a sum for each minute, and has no bound on deals. Only a step that is under way has a record of its own.

**The test** is `ProposalsTest.theDaysAmountHasNoBoundOnDealsAndKeepsFewRecords`.

**The cost.** A deal can count for up to a minute over its 24 hours.
