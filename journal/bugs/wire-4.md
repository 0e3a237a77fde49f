# Pending payments were `FAILED` when their token was revoked

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** A token was revoked while 40 payments by reference were being repeated. About half were `FAILED` with `UNAUTHENTICATED`, and all were then paid.

**The cause.** A token is checked again when its call's turn comes, and that refusal was worded as final.

**The fix.** A token that has ended says nothing of earlier tries, so that result is `PENDING`. The clients stop repeating on it, as they did.

**The test** is `RepeatsTest.aTokenThatEndsFailsNoRequest`.

**The cost.** None.
