# At a switchover, a token was listed as having used none of its limit

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** In each switchover about one `ListTokens` gave `at_risk` 0 for a token that had $60,048.22 at risk.

**Cause.** The copy stopped serving after it had let the call in. It then left the use out, and a field that is left out read as 0.

**Fix.** `ListTokens` is refused with `NOT_READY` unless the copy still serves after it has read each use. `UpdateToken` reads the use before its change, so that a refusal still means that
nothing was done. The field is now optional, and is absent in a standby's `GetNode` and for a party that is not loaded.

**Tests.** `LatestCopyTest.aCopyThatStopsServingAfterItLetTheCallInListsNoTokens` and `aTokensUseIsAbsentWhereItIsNotKnown`.

**Cost.** None.
