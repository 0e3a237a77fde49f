# row-3: a new keeper had none of the quotas of the one that it replaced

**Found by** a model that read the operator's tools.

**How it showed.** After `keeper replace` and the lines that it prints, the new keeper served every node with no `quota_mb`.

**Cause.** The lines were made from the nodes' configs, and a quota is only in a keeper's.

**Fix.** On the old keeper's machine, `keeper replace` reads the retired config. It gives each quota to the new keeper, or prints a line with
`--quota-mb` that does. That option names its keeper, since the others on a machine have quotas of their own.

**Test.** `WithoutANetworkTest.aNewKeeperTakesOverTheQuotasOfTheOneThatItReplaces`.

**Cost.** That line needs 0.6.0 on the new keeper's machine. Quotas that were lost with the old machine must be given again.
