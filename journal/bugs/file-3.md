# file-3: a token's re-route counted for nothing, though it cost interest

**Found by** a model that read the code while it fixed [ask-4](ask-4.md). A test on a whole network then showed it.

**How it showed.** A token with a limit of $50 took a handed-off contract back to hubs, where it would pay $76 until maturity. One with a limit of $1 made
a re-route whose second lease could have cost $2.19, and could have done so again and again.

**Cause.** A deal counted only a rise in the accepted price, and the interest on added collateral.

**Fix.** At the end that pays the hubs, a re-route or top-up also counts 24 minutes of interest on the whole principal, for its second lease. A re-route,
unwind or change of collateral on a handed-off contract counts the whole interest until maturity, since it takes the contract back to hubs.

**Tests.** `TokenCountOnNetworkTest.aMoveCountsForItsSecondLeaseThoughItNamesNoPrice` and `whatTakesAHandedOffContractBackToHubsCountsUntilMaturity`
failed without the fix.

**Cost.** A token that re-routes many contracts after a hub has failed may need a higher limit. The move to a smaller lease that follows an unwind is the
node's own, and its minutes of interest still do not count.
