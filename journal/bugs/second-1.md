# second-1: a publisher that changed its form of an accent starved the other form

**Found by** a model that tried to break the fixes for 0.6.0 on real processes.

**How it showed.** Once a name had been posted in both forms, the publisher could go on in the composed one with no question asked. Two forwards that
differed only in that form paid $0 and $32,727.

**Cause.** The fix of [known-10](known-10.md) copied values in one direction only.

**Fix.** A value goes under every form in which its index is posted.

**Test.** `MaturityTest.anIndexThatIsPostedInTwoFormsGetsEveryValueInBoth`. It failed with the fix undone.

**Cost.** An index that 0.5.0 posted in two forms costs two fees a value from now on.

**Wrong guesses.** I thought of the twin as a copy that nobody would post to.
