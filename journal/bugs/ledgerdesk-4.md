# A try that waited for admission kept its token's old limits

**Found by** a model, by reading.

**How it showed.** Against a scripted host, an open that waited stayed admissible after its token's daily limit was lowered, its `any_price` was taken
away, or it expired.

**Cause.** The limit is copied into the command when that arrives, and admission asked only whether the token had been revoked.

**Fix.** Admission turns the try away in those three cases too. It is `PENDING`, and its repeat is weighed by the new limits. A raised limit or a renewal
turns nothing away. Reading the limit at the party was not chosen, since a party's inputs must not change under it.

**Test.** `ResultsTest.aWaitingTryIsTurnedAwayOnceItsTokenMayDoLess`, of which three cases failed before the fix.
