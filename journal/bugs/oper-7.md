# oper-7: a new identity dropped a node's quota at its keepers

**Found by** a model that read the operator's tools before 0.6.0 was released. It was then shown on real processes.

**How it showed.** After the steps that `keys new-identity` prints, none of the node's three keepers had a `quota_mb` for it.

**Cause.** `keeper serve` kept a quota only for the same fingerprint, and nothing told it that the new one was the same node.

**Fix.** The printed line names the earlier identities with `--was`, and the quota of the last of them that is served carries over.

**Test.** `RewiringTest.aNodeKeepsItsQuotaUnderANewIdentity` and `QuotasTest.theLineThatANewIdentityPrintsCarriesTheQuotaOver`. Both failed
with the fix undone.

**Cost.** The command of 0.5.0 refuses that line, so a keeper's machine needs 0.6.0, or the line without `--was`.
