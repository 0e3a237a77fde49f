# The tests of kept machines failed by chance

`KeptMachineTest` and `KeptMachineOf07Test` failed in two runs of the whole suite, in different cases, and passed alone. `up` gave up after its two minutes,
and said that a node waited for the ledger to list its address.

**Wrong guess.** An upgraded ledger makes no block until every member is back, so a model suspected a member whose keepers were never counted. Nine starts of
the same folders at a load of 50 each took 30 to 36 s, and none stuck.

**Cause.** The suite's forks and each fork's threads both grew with the cores. On 32 cores that allowed 48 networks at once, beside the linter, and the load
reached 420. The logs of one such run show a supervisor that took 100 s over one encrypted key file, which a conversion reads or writes four times at 600,000
rounds of PBKDF2 each. The ledger rightly waited for that node.

**Fix.** At most 16 tests of whole machines run at once on 32 cores, and the linter runs after them. No test's limit or workload changed. Keeping the derived
key in memory was not chosen, since it would only speed up a conversion that happens once.
