# witness-4: a finished ask was pending again whenever its contract was busy

**Found by** a model, on running processes. Beside twenty payments a second, about half of the answers of `GetAskOutcome` for the contract's open said `PENDING`.

**Cause.** It answered so while any step of the contract did not count yet.

**Fix.** It waits only for the version that has this ask's step, or for this ask's failure.

**Test.** `AskOutcomesTest.anAskStaysDoneWhileALaterStepDoesNotCountYet`.

**Cost.** None.
