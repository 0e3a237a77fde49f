# A read that was under way at a takeover ended the replaced copy's process

A model that tested 0.7.0 found it, after five takeovers of six.

**Cause.** The read waited 5 s for a roll call that could no longer be answered. By then the API had closed, and sending the error threw out of the
call's thread, which ends a process.

**Fix.** A log that stops fails its roll calls at once. `ApiCall`, which runs every call that blocks, drops an error that a closed server cannot send.
It cost nothing.

**Test.** `EndedTurnTest.aCallThatOutlastsItsServerThrowsNothing`.
