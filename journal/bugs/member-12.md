# member-12: `keeper serve` took away an admitted member's quota

**Found by** a model that tested 0.7.0. A keeper's owner ran the line that `keys new-identity` had printed. The member then stored 5 MB in a place of 1 MB.

**Cause.** `Rewiring` looked for a node's earlier terms only in the keeper's config, and the config goes before `admitted/`.

**Fix.** It looks in both, for the quota and for the log's keys. The node keeps its place for as long as it has a quota, and `keeper offer` shows the identity and quota in force.

**Tests.** `ProcessFilesTest.aGuestThatIsPutInTheConfigKeepsItsQuota` and `AdmissionsTest.aGuestKeepsItsPlaceInTheConfigForAsLongAsItHasAQuota` fail without the fix. The
script and its control hold.

**Cost.** To give an admitted node another quota, its keeper's owner edits `quota_mb` in the config after `keeper serve`.
