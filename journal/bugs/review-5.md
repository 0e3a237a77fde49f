# review-5: a change to a token that timed out took effect at the next restart

**Found by** a model that tried to break the fixes for 0.6.0 on real processes.

**How it showed.** With two keepers paused, `token update` exited with 4, and the list kept the $1,000 limit. After a restart the limit was
$5,000,000.

**Cause.** The fix of admin-1 gave up waiting after 10 s and never applied the change, though it was saved later. Only the next start read it.

**Fix.** A change is applied when its save completes, however late, unless a later one has been.

**Test.** `StoppedTokensTest.aChangeThatIsSavedAfterItsCallerGaveUpTakesEffectThen`.

**Cost.** After `NOT_READY` a change may still take effect, and the list then shows it.
