# caller-24: a curve that 0.9.0 had posted was `FAILED` when it was repeated on 0.10.0

**Found by** a model that repeated 27 requests across an upgrade, on real processes.

**How it showed.** The curve had a quarter that had begun. Its repeat was told `FAILED` with `REQUEST_REUSED`, and the curve stood.

**Cause.** A curve is known by its months' prices, and the fix of [margin-2](margin-2.md) spreads such a period in another way.

**Fix.** For an id that the party knows, the node also tries 0.9.0's spreading, and takes it only if that is the saved request.

**A first fix lost.** It answered `PENDING` for such a curve, which needed none of the old arithmetic. The finder's script still failed, and rightly: a repeat is promised its first outcome.

**Test.** `RepeatsAcrossAnUpgradeTest.aCurveKeepsTheMonthsThatTheLastReleaseGaveIt`.

**Two smaller faults** that the same model noted were fixed with it. The command line dropped a 0.9.0 node's doubts about a report (`BookCommandsTest`). And a portfolio whose stakes
cover any move was shown with its terms' worst case, as if 4% could close it (`PortfolioRulesTest`).
