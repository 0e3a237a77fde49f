# brink-1: a day of busy trading makes a node refuse its counterparty's margin steps

**Open.** No fix has been tried.

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** After 20,000 trades in 48 hours, every margin step was refused by an idle node, and the portfolio was closed out.

**Cause,** by reading. `AskLimits.admit` counts approved trades, and is applied before a step is known to be due.

**Test.** `KeptOutStepsTest.andAfterTwentyThousand`, which is expected to fail. For speed its asks are withdrawn ones, and not trades.
