# A settlement moved to a later day's result once its contract was claimed

A model found it on running processes, before the reports were released. Two ends settled at a gain of $15,000 on a Monday while their hubs were down. One
went off, and the other claimed the contract on Tuesday. Monday's result then fell to $3,000 for good. No money moved wrongly.

**Cause.** The last event saved the height of the contract's last progress as that of its close, and every step of a dispute moves that.

**Fix.** It saves the settlement's own height, which the live view already showed.

**Test.** `ThawTest.aClaimAfterASettlementDoesNotMoveItsHeight`.
