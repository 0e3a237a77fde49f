# retest-1: a done mark of 0.5.0 was failed after the upgrade

**Found by** a model that tried to break the fixes for 0.6.0 on real processes.

**How it showed.** On 0.5.0 a script marked three contracts under one id. After the upgrade the repeats of the second and third were `FAILED` with
`REQUEST_REUSED`. So was a mark whose id a transfer had taken.

**Cause.** The fix of [repeat-5](repeat-5.md) tied a step with no digest to its own contract. Any other record under its id then refused it.

**Fix.** Such a step answers a mark on its contract, unless the id's record shows that it is the step's own. Before the contract drops the step, it is
filed under the second id that a displaced mark has.

**Tests.** `ReusedIdsTest.anEarlierReleasesMarksUnderOneIdAreEachDone` and `anEarlierReleasesMarkStaysDoneIfATransferTakesItsId` failed without the fix.
`aStepThatIsNoMarkIsNotTakenForAnEarlierReleasesMark` guards the other side.

**Cost.** A contract reads one more record when it drops a step that is no mark. A mark of 0.5.0 that needed approval can now stand for any mark under
its id on its contract, as its other marks do, since its pending record cannot be told from another request's.

**Wrong guesses.** A step with no digest is not always an old mark. Every other kind of step has none either.
