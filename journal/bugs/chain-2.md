# `ledger verify` rejected an honest ledger that had an added kind of contract

A model that tested 0.7.0 found it. On a replica's own machine, with the jar in `rules/`, `verify` exited with 1, the code for a false history.

**Cause.** Only the processes that a machine starts had those jars on their class path, and the command line replayed with its own.

**Fix.** `verify` loads the machine's `rules/`, or the folder that `--rules` names. If the export needs rules that it still lacks, and has no fault
before them, it says that the export is not checked, and exits with 2. It cost nothing.

**Test.** `ProceduresTest` verifies an export in which the example's rules paid a pot, with the jar and without.
