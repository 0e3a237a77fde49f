# ci-1: `FaultsTest` once waited in vain for a first start

A run of CI on 0.5.0 failed with "never happened: replica 0 catches up", at a load of 20 to 40 on 32 cores. The replicas' logs were lost with the test's
folder. I did not see it again, so **its cause is not proved**. Both suspects have been removed.

- `TestNetwork` picked ports from 10,000 to 19,000 and let them go before the replicas bound them, while other networks on the machine used 10,000 to 16,000.
  A first start needs all three replicas, so one taken port gives this very message. It now has a range of its own, and guards each block of it.
- On a busy machine a vote could outlast the fixed election timeout again and again. That is [known-11](known-11.md), which has its own test.

When a case of `FaultsTest` fails, `ShowsLogs` now prints the replicas' logs. The test's limits, timing and workload are unchanged.
