# A member that was never on for a whole hour did not get back what a dead hub owed it

A model that tested 0.7.0 found it. It is the same bug as [restarted-waits](restarted-waits.md), which has the cause, the fix and the tests. Its script holds.
