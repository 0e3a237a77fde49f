# `replica admit` could ask for more approvals of a change that it had just made

A model found it when `OneKeyTest.seatsChangeOnlyWithAMajority` failed once under load, with "it is approved at 2 of the 4 replicas, and needs 3".

**Cause.** The command repeats its request until the change is made. If the change was committed while a repeat was being checked, the approvals were
counted among the new seats.

**Fix.** `SeatChanges` looks at the seats again when a check fails. If they have changed it says so, and the command then finds its work done.

**Test.** None forces the race. The test above meets it by chance.

**Cost.** None.
