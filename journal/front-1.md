# front-1: a withdrawn open cost interest that its token did not count

**Found by** a model that tried to break the fix of [ask-4](ask-4.md) on real processes.

**How it showed.** A trading token withdrew an open while its lease was being installed. The lease armed all the same, and earned $0.35 while the other
end was slow. The token's count was zero, so it could do that without limit.

**Cause.** A deal noted what its lease could cost only once that had armed, and only if its ask still stood.

**Fix.** It notes that when the lease is begun, at the price of its path.

**Test.** `TokenUsesTest.soDoesOneThatIsWithdrawnBeforeItsLeaseHasArmed` failed without the fix.

**Cost.** An open or a move whose lease a hub declines now also goes on counting for 24 minutes of interest. A blotter's row still counts once, at 150% a
year until maturity, however many of its offers fail.
