# A hub undid a sleeper's lower rate by claiming its pot with no version

**Found by** a model that tested 0.8.0.

**How it showed.** After a renewal at 2%, a hub answered its own empty claim with an extension of the term at 20%. The verdict paid $16.66 and not $6.28.

**Cause.** The ledger compared an answer's number only with a term that was shown, and none was. Keepers did not repeat theirs once a higher rank was shown.

**Fix.** From edition 5 the ledger keeps the newest term of every answer. Keepers repeat theirs for as long as it
[adds anything](../stopped-interest.md#one-test-of-whether-an-answer-adds-anything), at any edition.

**Tests.** `SleepersRatesTest` with `FIRST_ANSWER`, and `WatchtowerTest.aNewerTermIsRepeatedThoughAnExtensionOutranksIt`.
