# roll-2: a deal that fails after the upgrade goes on counting against its token

**Found by** a model that tested the upgrade from 0.5.0 on real processes, before 0.6.0 was released.

**How it showed.** Under 0.5.0 a token with a limit of $100,000 asked for an open of $60,000. After the upgrade the other end rejected it. The token's
`at_risk` stayed at $60,000, and its next open was `FORBIDDEN`. By the code, that lasts until the deal is 24 hours old.

**Cause.** `EarlierUse` ends a count only at an entry with a negative `at_risk`, and 0.6.0 writes none.

**Fix.** `EarlierUse` drops a key at a `FAILED` entry, both when the trail is read and when the entry is written. It does not do so
for the refusal of a reused request id, which would let a token shed the count of a deal that stands.

**Test.** `TokensTest.aDealThatAnOlderTrailCountedStopsCountingOnceItHasFailed`. It shows only the reading of the trail.
