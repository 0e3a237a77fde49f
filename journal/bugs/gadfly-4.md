# gadfly-4: a portfolio's second end chose the first end's hubs

**Found by** a model that tested real processes. A cheating second end asked for a margin step that was due, and named dearer hubs and a short term with it. The first end signed with nobody asked.

**Cause.** The test of whether a step needs no person saw the step, and not the route that the ask also holds.

**Fix.** `ContractAsks.isDue` takes the whole ask, for portfolios and strips alike. An ask with a route waits for the owner.

**Cost.** None, since no honest node sends a route with such a step.

**Tests.** `MarginStepsTest.aDueStepOnHubsOfTheSecondEndsChoiceWaitsForTheFirstEndsOwner`. `MarginStepCheats` plays this in random schedules, and `MarginStepAudit` checks them.
