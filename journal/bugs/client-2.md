# client-2: a token's FAILED was not final

Found by a model that tested that part of 0.5.0.

**How it showed.** An unwind that failed before its contract opened was carried out on a repeat. So was an open that had failed at the daily limit.

**Cause.** The API refused these before the party saw them, so nothing was saved.

**Fix.** Every refusal that depends on state now comes from the party, which saves it as it does any other. `Refusal` has a new constant, `FORBIDDEN`,
which no party sends to another. A known id gives its outcome before anything is weighed.

**Test.** `TokenCountOnNetworkTest.aRefusalIsFinal`.

**Cost.** A refusal waits for a save. An approval of an ask that does not wait is now `NOT_FOUND` for a trading token, as for any other.
