# stress-4: a post of fixings was FAILED with most values on the ledger

Found by a model that tested that part of 0.5.0.

**How it showed.** A node died as it sent large posts, and stayed down for two windows. Three posts failed as expired, with up to 4,538 of 5,000
values posted.

**Cause.** A post is split over transactions, and the whole request failed at its expiry if any item was left.

**Fix.** A request of which a part has landed gets a new expiry, and sends the rest until it is done (`LedgerRequests.hasBegun`). A value that was
there before the request is not such a part.

**Test.** `LedgerOutcomesTest.aPostOfWhichAPartHasLandedIsFinishedHoweverLongItsNodeIsDown`.

**Cost.** A post that an empty account cuts short stays pending until the account is funded.
