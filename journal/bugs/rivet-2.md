# A replaced operator's token could still stop other tokens at the standby

A model found it as it tried to break [twin-1](twin-1.md)'s fix. The call got `NOT_READY`, but the desk's token was refused after the next takeover.

**Cause.** A standby learns of revocations only when it serves, and `RevokeToken` stopped the token before it asked whether this copy does.

**Fix.** A copy of a pair stops no token until it has caught up. It cost nothing. The old token can still read the standby's own status and metrics
until that copy serves.

**Test.** `StoppedTokensTest.aStandbyStopsNoToken`.
