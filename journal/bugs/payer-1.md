# payer-1: a portfolio's asks were weighed at yesterday's curve for four hours each day

**Found by** a model that tested real processes. A seller held 30 days at $20,000, and a new curve put them at $14,000, so `positions` showed a gain of
$180,000. Before that curve counted, the buyer asked to settle at nothing. The seller was shown "Worth to you $0.00 at the curve", with no warning.
A trade at the new curve was shown as worth $180,000. Once the curve counted, all was right.

**Promise.** An ask shows what it gains or gives up at the published price, which is the one that `positions` uses.

**Cause.** A portfolio has two prices. Its margin goes by the curve that counts, and its desk's book by the newest. `publishedValue` and the check of a
settlement for a slip took the first. The check of a trade took the second, so the two could contradict each other on one screen.

**Fix.** Both use the book's price. `portfolio settle` still proposes the value that `portfolio show` gives, so that settlement is a slip at both ends while a
newer curve would give another. No margin, call or payout changes.

**Test.** `PortfolioRulesTest.aDealIsWeighedAtTheNewestCurveBeforeThatCounts`.
