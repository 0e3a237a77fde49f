# A forward that was opened during its node's start matured early

**Found by** a model that tested 0.7.0.

**How it showed.** The cut-off was early by the ledger's whole age, and `contract open` exited with 0.

**Cause.** The command line counted from `GetNode`'s height, which is 0 during a start. The console and both examples also counted for themselves.

**Fix.** All of them ask `GetCutOff`, which uses the ledger's own times, as blotters do. It answers only while the node's view is fresh and within an hour
of its clock. [A cut-off that does not fit its month](../one-market.md#cut-offs) needs a person's yes.

**Tests.** `CutOffsTest`, and `MarketAndTimingTest.aCutOffMustFitItsMonthUnlessItIsARehearsal`.

**Cost.** An open makes one more call. A node whose clock is over an hour wrong gives no cut-off.

**Not chosen.** The node could fill in a `cut_off` of 0. But its forecast drifts, so a repeat of the request could then be another contract.
