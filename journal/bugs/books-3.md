# books-3: the version that replaced a refused mark carried an unwind, on old mail

**Found by** a model that tried to break the fix of [core3-1](core3-1.md) on real processes, before 0.6.0 was released.

**How it showed.** A node asked for an unwind, sent a mark and was paused. The other end refused the mark, approved the unwind and later stopped. The
node resumed and signed the unwind at once, and the forward froze. No money was lost.

**Cause.** Nothing was held back while any version was pending, since a refused one must be replaced. The replacement took every queued step.

**Fix.** Only a pending option lifts the hold. Otherwise the replacement is the unchanged state, and its acceptance shows that the other end is there.

**Test.** `OptionsTest.theVersionThatReplacesARefusedMarkCarriesNoStepOnOldMail`, which failed without the fix.

**Cost.** One more version in that case.

**Wrong guesses.** None.
