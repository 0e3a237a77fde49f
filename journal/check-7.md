# check-7: changes to tests that nobody else had reviewed (partly open)

A model that wrote none of them read the changes. It ran no test.

- `CommitPaceTest`, `LeaseWorkTest` and the promise check's rule on a second approval are as strict as their purpose needs.
- The promise check's rules for strips are too loose, and are not mended yet. A month that is unwound early at its final price passes. So does a false
  `STALE` if any month ends later, and a fall in collateral that trust approved. Any quote may fail with `NO_PATH`, and a statement with no `gain` column
  is skipped.

Models also read each change that this release made to an existing test. These remain weaker than they should be:

- From 0.5.0, `UpgradeCheck` does not stop the replicas in the middle of an exit, because its exit is over by then.
- `KeeperServerTest` does not insist that a keeper with lost tables copies them before it counts.
- `everyKeeperIsReplacedWhileTheNodeRuns` may save before the keeper has changed, and `RestoreTest` no longer forbids a scan of old records.
- `PlacementTest`'s bound on a host's heaps leaves out hosts with only a replica, which another case pins.
