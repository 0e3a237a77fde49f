# office-12: `portfolio settle` gave away the newest curve's gain with no question

**Found by** a model that tested real processes. A new curve gave a desk $80,000, and did not count yet. `portfolio settle` asked for a gain of $0, and showed neither that amount nor the
node's doubt. Only the other end was told.

**Cause.** Each command had to remember to ask for doubts, and this one did not. Nor did `contract settle` when its gain was given, as in a printed repeat.

**Fix.** Both ask, and `portfolio settle` and `portfolio top-up` show the amount first. `Order` now sends no open, update, settlement or approval that has not been weighed.

**Elsewhere.** The doubt needed the gain to equal the older curve's value to the cent, and ended when the newer curve counted. A settlement is now in doubt whenever it is not what the book
shows. A portfolio's trades and settlements are also weighed without what may still be corrected, as a forward's are.

**Tests.** `DoubtsTest` runs every command that makes a deal against a node that doubts them all. `PortfolioRulesTest.aDealIsWeighedAtTheNewestCurveBeforeThatCounts` has the doubts.
