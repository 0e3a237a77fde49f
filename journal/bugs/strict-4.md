# strict-4: the promise check wanted an approval for a settlement at maturity

**Found by** a model, in one of three runs of `PromisesOnNetworkTest`.

**How it showed.** "bob's r-2361 (SETTLE) was done with no approval".

**Cause.** The judge was wrong. At the end of the day a client asked to settle a strip at its value, just as the strip matured. It settled by its rules at
that same gain, so the request was rightly done. The judge allowed for that only if the contract was frozen.

**Fix.** `Consent` excuses any settlement from maturity on at the gain that the rules give. It takes both from its own model, and no longer takes the
maturity from the node.

**Test.** `SettlementAtMaturityTest` plants a settlement that is a block early or a cent off, for each kind of contract. The record now holds.

**Cost.** None.
