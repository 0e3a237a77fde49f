# front-1: a withdrawn open cost interest that its token did not count (open)

**Found by** a model that tried to break the fix of [ask-4](ask-4.md) on real processes.

**How it showed.** A trading token withdrew an open while its lease was being installed. The lease armed all the same, and earned $0.35 while the other
end was slow. The token's count was zero, so it could do that without limit.

**Cause.** A deal noted what its lease could cost only once that had armed, and only if its ask still stood.

**A fix that was tried.** It noted the interest when the lease was begun, in `ContractMoves.attempt`. The test below still failed, so it was not kept.
My guess, which I did not check, is that a first attempt begins inside `TokenUses.spend`, before the deal's count is there to be noted.

**Test.** `TokenUsesTest.soDoesOneThatIsWithdrawnBeforeItsLeaseHasArmed` is expected to fail.
