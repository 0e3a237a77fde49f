# core3-1: an approval that had waited through a pause got an unwind signed for an end that had gone

**Found by** a model that tested the fix of [path-1](path-1.md) on real processes, before 0.6.0 was released.

**How it showed.** A node asked for an unwind and was paused. The other end approved, and stopped a minute later. The asker resumed, read the old
grant and signed. Four minutes later it claimed the forward, which froze. No money was lost.

**Cause.** path-1's hold covered only payments. Every other step was taken to be safe because it follows a grant, but a grant has no date.

**Fix.** `Unanswered.holdsBack` covers every step that gives an option, except a move, which is signed only as its new lease arms. A grant that is
read in good time is mail like any other, so the usual case takes no ping. A step that was granted before a restart now waits for a ping too.

**Test.** `OptionsTest.anApprovalThatWaitedThroughAPauseGetsNothingSigned`, for an unwind and a settlement. Both failed without the fix.

**Cost.** After a pause or a restart such a step waits up to two blocks and a round trip. With a node of 0.4.0, which does not know the ping, it may
then expire unsigned.

**Wrong guesses.** path-1's, that a grant shows the other end to be there.
