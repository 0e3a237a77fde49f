# client-15: one `token create` made two tokens

**Found by** a model that tested that part of 0.5.0.

**How it showed.** A connection was cut before the answer.

**Cause.** The JDK sent the call again by itself.

**Fix.** That retry is off. A token call whose answer is lost exits with 3, and says where to look. So does `blotter import`, which the first fix left exiting with 4.

**Test.** `LostAnswersTest.aTokenIsAskedForOnceAndIsPending`, and `anImportIsPendingUnlessItWasADryRun`.
