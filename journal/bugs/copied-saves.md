# A keeper that caught up from its peers delayed a takeover

A model saw seed 1423 of the standby's simulator fail with "no progress with takeover 1". Later changes moved the failure to seed 3004.

**Cause.** A keeper that was a few entries behind copied them from its peers, seconds after the node had fallen silent. It took that for a new save,
and counted the silence from there. Beside a liar its word is needed, so the standby of seed 3004 waited 6.3 s in place of 3.

**Fix.** A save counts from when the keeper last heard the node. It cost nothing. With only this change, seed 1423 passes at 1d5f5fe2, where it failed.

**Test.** `SimulationTest.whatAKeeperCopiesFromItsPeersDelaysNoTakeover`.
