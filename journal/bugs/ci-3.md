# ci-3: a test of identities ran ahead of `keeper forget`

**Found by** a run of `.ci/run` on a busy machine. `ProceduresTest.aBackupFromAChangeThatHasEndedIsNeverTakenForTheNextIdentity` got exit 0 where it
expects a refusal.

**Cause,** by reading. `keeper forget` edits configs, which running keepers take a moment to see. Until then they still say that the old identity's
log has begun, so `keys new-identity` rightly takes that change as ended and makes a fresh identity. The refusal is for keepers that do not answer.

**Fix.** The test waits until the keepers have shut the identity out. Its assertions are unchanged, and there is no cost.
