# client-9: a repeat after OVERLOADED was never weighed

Found by a model that tested that part of 0.5.0.

**How it showed.** A trading token had an unwind noted while it was harmless, by sending it when the party had no room. It repeated it later, and gave
away $1,997,001 under a limit of $100,000.

**Cause.** The API weighed a request before the party saw it, and skipped any whose key it had noted, whether or not the party had taken it.

**Fix.** The API now sends the token's limit with the command (`Command.Limited`). The party weighs the deal at the point where it takes it
(`TokenDeals`), on that state, and counts it only if it is taken (`TokenUses`). `TradingLimits` is only the measure.

**Test.** `TokenCountOnNetworkTest.aTryThatWasOverloadedIsWeighedWhenItIsTaken`. A test in `AuditTest` counted deals against a scripted host, which
has no party and so no count. `theCountOutlastsTheDiskAndTheTrail` replaces it, on a real network.

**Cost.** Each of a token's deals writes one small record, of a new kind. A trading token's unwinds that ask for `bulk` are sent as ordinary commands.
The audit trail gives `at_risk` with a command's outcome, no longer when it is asked for.
