# brink-1: a day of busy trading makes a node refuse its counterparty's margin steps

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** After 20,000 trades in 48 hours, every margin step was refused by an idle node, and the portfolio was closed out.

**Cause.** `AskLimits.admit` counts approved trades, and is applied before a step is known to be due.

**Fix.** A step that is signed with a person's word, or because it was due, no longer counts. Beyond the limit a protective step takes its contract's reserved place. A second end that still runs 0.9.0 refuses as before, until it is restarted or upgraded. [The design](../protective-work.md) has the options.

**Test.** `KeptOutStepsTest.andAfterTwentyThousand` and `tradesThatAreSignedDoNotCountAgainstTheirMaker`. `ReservedPlacesTest.dueStepsThatAreAskedAndWithdrawnAreRationed` bounds a cheat.
