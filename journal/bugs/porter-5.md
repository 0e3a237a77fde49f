# porter-5: a node waited for good once keepers that were declared lost came back empty

**Found by** a model, when it ran the test of [porter-2](porter-2.md) on the old code. `recover` was run while all four keepers were off. They came
back with empty disks, and the node waited for a quorum for as long as the test did.

**Cause.** A start vouches for no keeper that was declared lost, so none became current. `recover` took its own earlier note to be enough.

**Fix.** If most of the keepers were declared lost, `recover` asks again, and the node's status says to run it. Letting the start vouch for them was not
tried, since `--without` declares a suspected liar lost in the same way.

**Test.** `RecoverTest.keepersThatWereDeclaredLostComeBackEmpty` fails without the fix.

**Cost.** The operator runs `recover` twice.
