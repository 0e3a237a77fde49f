# margin-5: after a hand-off margin steps stopped, and the move that brings a call was misstated

**Found by** a model that tested real processes. After a hand-off a rise of 8% paid nothing, and `portfolio show` still said that a call took 8.3%. A further 0.5% closed the portfolio out.

**Cause.** A handed-off portfolio had a margin step only for a call, to spare its first end the interest. The figure came from the terms alone.

**Fix.** The step is due after a hand-off too, once an end is a sixth below its target. Stakes that are only too large stay on the ledger, where they cost nothing. Keeping the old rule and
showing the true figure was the other choice, but that leaves a hedge with no cushion after any hub's exit. The figure of a running portfolio now comes from `PortfolioPrices.callMovePpm`, which
searches for the largest move at which the function that decides a call finds nobody short.

**Cost.** A handed-off portfolio pays hubs again after a rise of about 4%, where that took 8%. A second end on 0.9.0 already grants the step.

**Tests.** `MarginStepsTest.afterAHandOffAnEndThatIsASixthBelowItsTargetIsStillToppedUp`, and `PortfolioRulesTest`, which posts the move that is shown and one that is a thousandth larger.
