# After the ledger had moved, a new backup restored a node that could not find it

A model that tested 0.7.0 found it. It has the cause, the fix and the tests of [chain-3](chain-3.md).

Its script was ported to gather a majority's approvals for the removal, and a second model checked the port.
