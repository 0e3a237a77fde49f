# front-1: a withdrawn open cost interest that its token did not count (open)

**Found by** a model that tried to break the fix of [ask-4](ask-4.md) on real processes.

**How it showed.** A trading token withdrew an open while its lease was being installed. The lease armed all the same, and earned $0.35 while the other
end was slow. The token's count was zero, so it could do that without limit.

**Cause.** A deal noted what its lease could cost only once that had armed, and only if its ask still stood.

**A fix exists, and is not in this release.** It notes the interest when the lease is begun, in `ContractMoves.attempt`. To restore it, revert commit
e48321bd. Its author, a model, reports that the tester's script, the token and blotter tests and 5,000 schedules of the simulator pass with it. It has
not been through the whole suite. With it, a deal whose lease a hub declines also goes on counting for 24 minutes of interest.

**Wrong guesses.** I took the fix out because its test failed, and blamed the order of steps in `TokenUses.spend`. Its author then traced that failure to
a stale class file, too late for another run of the suite.

**Test.** `TokenUsesTest.soDoesOneThatIsWithdrawnBeforeItsLeaseHasArmed` is expected to fail.
