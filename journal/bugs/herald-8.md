# A stream of extensions undid a lower rate, though the first end ran

**Found by** a model that tested 0.8.0.

**How it showed.** A hub sent each replica 20 ever longer extensions of a dearer term a second. The verdict paid $13.01 and not $7.87.

**Cause.** After 16 rising answers, `AnswerThrottle` kept only the highest rank, and so dropped every repeat of the newer term.

**Fix.** It keeps the newest term too, by [the test that the ledger uses](../stopped-interest.md#one-test-of-whether-an-answer-adds-anything). That needs no edition.

**Test.** `AnswerThrottleTest`. The simulator has no throttle.
