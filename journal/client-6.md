# client-6: a command run again under its id is refused (open)

**Found by** a model that tested that part of 0.5.0.

**How it showed.** A rerun of a command that was done exited with 1.

**Cause.** The command line builds its request from the present state.

**Fix.** Only `policy` is fixed, by [client-7](client-7.md). For the rest, the party could keep what the first run chose, under the request id. That was not tried.

**Test.** `ExitCodesTest.aRejectionThatIsRunAgainUnderItsIdIsDone` is expected to fail.
