# retest-5: a revoked token cancelled a blotter row

**Found by** a model that tried to break the fixes for 0.6.0 on real processes.

**How it showed.** A `CancelBlotterRow` waited behind a large import. It was carried out 15 s after its token's revocation was confirmed.

**Cause.** The fix of [user-3](user-3.md) checked the token again after the wait for an import, but not for a cancellation.

**Fix.** A cancellation checks its token once it has the blotter and earlier commands are saved.

**Test.** `BlotterTokensTest.aCancellationIsRefusedIfItsTokenIsRevokedWhileItWaits` failed without the fix.

**Cost.** None.

**Wrong guesses.** None.
