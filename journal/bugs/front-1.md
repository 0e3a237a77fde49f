# front-1: a withdrawn open cost interest that its token did not count

**Found by** a model that tried to break the fix of [ask-4](ask-4.md) on real processes.

**How it showed.** A trading token withdrew an open while its lease was being installed. The lease armed all the same, and earned $0.35 while the other
end was slow. The token's count was zero, so it could do that without limit.

**Cause.** A deal noted what its lease could cost only once that had armed, and only if its ask still stood.

**Fix.** The interest is noted when the lease is begun, as part of [one sum for every step](step-costs.md). So a deal whose lease a hub declines also
goes on counting for 24 minutes of interest.

**Wrong guesses.** I took the fix out of 0.6.0 because its test failed, and blamed the order of steps in `TokenUses.spend`. The model that wrote it then traced that failure to
a stale class file, too late for another run of the suite.

**Test.** `TokenUsesTest.soDoesOneThatIsWithdrawnBeforeItsLeaseHasArmed`.
