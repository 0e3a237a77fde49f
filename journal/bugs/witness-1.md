# The audit trail named tokens as approvers that had only repeated an approval

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** The operator and another token repeated an approver's request under its id. The trail then had three lines "approved".

**The cause.** A repeat gets the first outcome, and the line was written after any `DONE` while the proposal was listed.

**The fix.** It is written only by the try that found the proposal unapproved. A repeat that comes meanwhile joins that try. The approval also no longer waits until its own wait is over for the request that it started,
which may wait for a payee that is off.

**The test** is `SecondApprovalOnNetworkTest.anApprovalIsDoneAndRecordedOnceAndOutlastsARestartWhileThePayeeIsOff`.

**The cost.** None.
