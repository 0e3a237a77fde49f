# payer-2: a token raised the hubs' price on stakes that then grew, far past its limit

**Found by** a model that tested real processes. Two owners had agreed a large trade with a waiver, so their stakes were still $10,000. A trading token with
a limit of $1 then accepted 75% a year in place of 24%, and the hubs asked that. The next margin step took a lease of $12,000,000, and the rise had cost $5.81
after 30 s. With no waiver the token was weighed against the large lease, and refused.

**Promise.** A deal counts against a token's limit, or the amount that needs no second approval, for the most that it could cost.

**Cause.** A higher price counted for the interest on the contract's present lease. A forward's collateral grows only by a step that is weighed itself.
A portfolio's grows with prices and margin steps, which need no person.

**Fix.** A higher price in a portfolio has no measure, like its trades. A trading token is refused it, and with a second approver it always waits.
Counting it on both ends' limits would not do, since neither end knows the other's, and gains that were paid add to each.

**Tests.** `PortfolioOnNetworkTest.aTradingTokenMovesAPortfolioButCannotRaiseItsHubsPrice`, and `SecondApprovalOnNetworkTest`.
