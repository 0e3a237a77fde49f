# A replaced copy answered about tokens and the audit trail from its old state

A model that tested 0.7.0 found it. A copy that was cut off from its keepers listed a revoked token, and said that a working one did not exist.

**Cause.** Each call had to remember to ask whether this is the latest copy, and those with no party did not.

**Fix.** `ApiCall.start`, through which every query runs, asks that first. `Gate.AT_ANY_COPY` names the calls that need not. `RevokeToken` is one, since
it must stop a token while the keepers are away, but it says that there is no such token only at the latest copy.

**Cost.** Calls about tokens take a round trip to the keepers more. With no quorum, a bad query gets `NOT_READY` before its own error.

**Test.** `LatestCopyTest` makes every call of the schema at a replaced copy and at a standby, so a new call is covered as it is added.
