# review-3: an operator's command that lost its output exited with 1

**Found by** a model that tried to break the fixes for 0.6.0 on real processes.

**How it showed.** With output on a full disk, `keys new-identity` replaced the identity and exited with 1.

**Cause.** Lost output became a failure in this release, and the operator's commands record no effect.

**Fix.** They exit with 5 when their output is lost. Their other failures have not been gone through.

**Test.** `ExitCodesTest.outputThatIsLostIsNotSuccess`.
