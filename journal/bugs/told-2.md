# told-2: `keys new-identity` exited with 1 in the middle of a change

**Found by** a model that reviewed this release's tests. `ExitCodesTest` failed, before 0.6.0 was released.

**How it showed.** With a change under way and its `next-identity.pem` damaged, the command exited with 1, which says that nothing has changed.

**Cause.** Two fixes met. One notes that a change has begun, and the other read the change's files before that note, to see whether it had ended.

**Fix.** The note is made whenever the change is not known to have ended, also if that look fails.

**Test.** `ExitCodesTest.anIdentityChangeThatHasBegunIsNoRefusal`.

**Cost.** None.

**Wrong guesses.** None.
