# After a change of replicas, a new standby never reached the ledger

A model that tested 0.7.0 found it. It has the cause, the fix and the tests of [chain-3](chain-3.md).
