# strain-1: A long drill's audit called deleted contracts lost

Nodes delete a contract, and its first end deletes its leases, 45 lease lengths after they end. The audit wanted a record of each.

Excusing old contracts would have been less code. But the audit works every balance out from the leases' documents, so it would then have had to take
the nodes' word for old money. `OldRecords` instead copies the ended contracts and the leases four times in each such period. A copy stands in for a
record only once its deletion is due, and goes through the same checks. So a contract that is live, or is deleted early, is still reported as lost.
`PlantedErrorsTest` has those three cases.

A drill shorter than half the period makes no copy. A longer one reads every trader's lists during its phases, which adds to the nodes' load.
