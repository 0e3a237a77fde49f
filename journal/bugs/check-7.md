# check-7: changes to tests that nobody else had reviewed

**Found by** models that wrote none of the changes and read them all. They ran no test.

**How it showed.** `CommitPaceTest`, `LeaseWorkTest` and the promise check's rule on a second approval were as strict as their purpose needs. The promise
check's newer rules, and five other tests, could pass with the fault that they are for.

**Cause.** Each rule had been widened to let a true case through, and by more than that case needed.

**The promise check.**

| what passed | the rule now | test |
|---|---|---|
| A month that is unwound early at its final price | The month has matured by the height at which the ends' events tell of that version. A month that has ended also stays so. | `StripVerdictTest` |
| A false `STALE`, if any month ended later | The month's end, or any other change, is in the asker's next read that has nothing pending. | `StripVerdictTest` |
| A fall in collateral that trust approved | It is compared only with the states that agree with all that was shown before and after. | `StripVerdictTest` |
| `NO_PATH` for any quote | Some channel of the path may have been closing, too new or too small. A fault is no excuse. | `RoutesTest` |
| A statement with no `gain` or `time` column, or no rows | Only a record whose clients never asked for a profit, as in 0.4.0, is exempt. | `DealVerdictTest` |

With the first four rules loosened again by hand, their tests failed. Seeds 9101 to 9104 then held, so the stricter rules showed no bug in the product. In
the record of 9101, all 74 quotes were turned into `NO_PATH`, and the judge caught 73.

A `NO_PATH` within a window before a channel begins to close still passes. So does a `STALE` on a contract that was ever claimed, or on an ask that named no
version. `DealVerdictTest`'s case on what trust covers now adds its step to the record as a done one, with the same assertions.

**The other tests.**

- `KeeperServerTest` reads, in one step of the keeper's loop, that a keeper with lost tables counts and that it has every record. It failed when a keeper was
  made to count whatever its records' condition.
- `everyKeeperIsReplacedWhileTheNodeRuns` also saves with a second keeper stopped, which only the new keeper can make possible.
- `RestoreTest` allows a scan only in the start's check of the disk. It failed when a copy was made to scan.
- `UpgradeCheck` again [stops the replicas during an exit](../upgrading.md) from 0.5.0, and `PlacementTest` is strict again too.

**Cost.** None in the product.
