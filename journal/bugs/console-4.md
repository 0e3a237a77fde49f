# The worst settlement had the weakest warning

**Found by** a model that tested 0.7.0.

**How it showed.** A settlement at 260, on a forward at $24.55, took a whole collateral. Its approver saw no warning, and had nothing to tick.

**Cause.** The console judged a settlement by its price, and a gain that takes a whole collateral has none. Its approval form had no box.

**Fix.** Each form that sends a deal [asks the node](../one-market.md) first. Such a gain is far unless the index itself gives it, for trust and tokens too.

**Tests.** The browser check's step "a settlement that takes a whole collateral needs a tick at both ends", and `MarketAndTimingTest`.

**Cost.** The asker's warning comes when the form is sent, and no longer as the price is typed.
