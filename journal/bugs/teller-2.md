# teller-2: after 90 days, the repeat of a done payment failed as "used for a different request"

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** A payment on a running balance was repeated after 45 lease lengths. It failed with `REQUEST_REUSED`, though it stood and its id had no
other use.

**Cause.** Its record had expired, but its id was still among the contract's last eight steps. Those had digests only for marks, so it passed for an
old release's mark.

**Fix.** The contract keeps the digest of each such step, in the place that marks already had. The repeat then gets its first outcome, and only a
different request is refused. For a step of 0.7.0 or earlier there is no digest, and the answer is `TOO_OLD`.

**Tests.** `LateOutcomesTest.aStepThatItsContractRemembersKeepsItsOutcomeAfterItsRecordHasExpired` and
`ifAnEarlierReleaseMadeThatStepThePartySaysThatItCannotTell` failed before the fix.

**Cost.** A contract's record has eight bytes more for each such step.

**What was not taken.** The request cannot simply be new, since the other end may remember the id too.
