# caller-24: a curve that 0.9.0 had posted was `FAILED` when it was repeated on 0.10.0

**Found by** a model that repeated 27 requests across an upgrade, on real processes.

**How it showed.** The curve had a quarter that had begun. Its repeat was told `FAILED` with `REQUEST_REUSED`, and the curve stood.

**Cause.** A curve is known by its months' prices, and the fix of [margin-2](margin-2.md) spreads such a period in another way.

**Fix.** That answer is `PENDING` for such a curve, with advice to look whether it was posted. Keeping 0.9.0's spreading just to know its digest would have kept the wrong code.

**Test.** `RepeatsAcrossAnUpgradeTest.aCurveThatTheLastReleaseSpreadOtherwiseIsNotCalledFailed`.

**Cost.** The repeat does not learn its first outcome. An id that really is reused for such a curve is `PENDING` too.

**Two smaller faults** that the same model noted were fixed with it. The command line dropped a 0.9.0 node's doubts about a report (`BookCommandsTest`). And a portfolio whose stakes
cover any move was shown with its terms' worst case, as if 4% could close it (`PortfolioRulesTest`).
