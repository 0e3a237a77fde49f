# front-3: a done mark of 0.5.0 was failed if `accept_rate` had taken its id

**Found by** a model that tried to break the fix of [retest-1](retest-1.md) on real processes.

**How it showed.** On 0.5.0 a mark was done, and so was an `accept_rate` on the same contract under the same id. After the upgrade the mark's repeat was
`FAILED` with `REQUEST_REUSED`.

**Cause.** Any record under a step's id that named the contract was taken for the step's own. But `accept_rate`, `decide`, `withdraw_ask` and `freeze`
name it too, and are no steps.

**Fix.** The record must also hold a version, as only a step's does.

**Test.** `ReusedIdsTest.soItDoesIfACommandOnItsContractThatIsNoStepHasTakenIt` failed without the fix.

**Cost.** None.

**Wrong guesses.** Comparing the record's number with the step's would not do, since a freeze gives the number of the version that stood.
