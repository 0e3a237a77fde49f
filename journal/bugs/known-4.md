# known-4: the limit counted one term of a rise in price

It was known from the manual or the journal of 0.5.0, and a model showed it on that release.

**How it showed.** A token with a limit of $680.85 cost its party $1,203.06 in seven terms. One with a limit of a cent froze a contract.

**Cause.** The measure took interest for one lease length, took the greater of interest and collateral, and gave a freeze or hand-off no weight.

**Fix.** Interest counts until the contract's latest maturity and is added to the collateral, for an open, a top-up, `accept_rate` and a re-route that
names a price. A rise is weighed on the largest principal that waiting asks could make, and a top-up at the dearest price that they name. `freeze` and
`hand_off` need the role `ADMIN`.

**Test.** `TokenCountOnNetworkTest.aRiseInPriceCountsUntilMaturity`. Two older tests changed with the rule. In `TradingTokenOnNetworkTest` the
forbidden re-route now names a price, since one that names none keeps its own. In `AuditOnNetworkTest` an open counts for more than its collateral.

**Cost.** Opens count for more than before. One with no named price or quote counts 150% a year on both ends' collateral until maturity, so some
tokens need a higher limit.
