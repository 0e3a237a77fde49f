# `replica upgrade --undefended` said "Nothing was changed" after it had lifted the hold for good

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** On a held ledger, `replica upgrade --undefended hub-0,trader-1 --issuer nobody=1:trader-0` exited with 1, and said that nothing was changed.
The ledger then made blocks, so windows ran against those parties.

**Cause.** The command has two steps. It lifted the hold first, and did not tell `Effects`, by which every failure is judged.

**Fix.** `ReplicaOperator.forsake` notes the request before it is sent, and the lifted hold afterwards. Any later failure exits with 5, and says that the ledger
now makes blocks. The command first asks with no names, so that it claims nothing for a ledger that was not held. A refusal of the second step says only that
the rules were not changed.

**Test.** `KeptMachineOf07Test` lifts its hold with that slip, and repeats it.

**Cost.** The command makes one more call.

**Not taken.** Checking the whole upgrade before lifting the hold would keep a ledger with one dead replica from making blocks, since new rules need every
replica.
