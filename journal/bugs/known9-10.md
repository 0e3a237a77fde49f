# known9-10: a report of a day before the upgrade to 0.9.0 could be wrong

**Found by** a model, by reading. Releases up to 0.8.0 did not keep what a contract was before a step, so those days cannot be worked out. The table said so. The console's CSV did not, and the command line's said so only
on standard error, with exit code 0. A spreadsheet would have taken the figures as right.

**Cause.** The node gave counts and flags, and each client decided what to make of them.

**Fix.** The figures stay as they are, since the data was never stored. The node now [words each doubt once](../days-and-doubts.md#doubts), and puts it in the CSV's last column. The commands exit with 5.

**Test.** `BookDaysTest.aDoubtIsInTheCsvEvenIfThatHasNoOtherRow`, and `CurvesOnNetworkTest` for the exit codes.

**Cost.** A script that reads such a day now fails.
