# A draft that could not be read stopped a party

This was found by reading the code, before 0.7.0 was released.

An end that gets the draft of a [joint version](../joint-versions.md) first asks whether all of its steps are marks. That had the contract's rules
decode each operation, outside the block that turns bad bytes into a refusal. So one unsigned message from the other end of any live forward threw out
of the party's flush, and could be sent again after each restart. The simulator's cheats drafted only steps that an honest party had made.

The test for marks is now inside that block, and such a draft is ignored. `JointVersionsTest.aDraftWhoseOperationCannotBeReadIsIgnored` sends an
unknown operation and an unwind of no lots, and failed without the fix.
