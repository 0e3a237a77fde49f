# caller-1: after a top-up, `COLLATERAL_LOW` never came again

**Found by** a model that tested 0.7.0. A warned buyer doubled its collateral. The price then used all of that, and neither end was told.

**Cause.** `CollateralAlerts` values a contract again after certain events. A top-up needs a larger lease, so its event is `CONTRACT_MOVED`, which was not
among them. The contract kept the standing warning and the quiet prices of its old collateral.

**Fix.** That event counts too. It was the only one of a step's events that did not.

**Test.** `CollateralAlertsTest.aTopUpIsWarnedOfAgain`.

**Cost.** A re-route reads its contract's record once more.
