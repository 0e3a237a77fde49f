# books-1: an asker that could not save signed on an approval, and sent that minutes later

**Found by** a model that tried to break the fix of [core3-1](core3-1.md) on real processes, before 0.6.0 was released.

**How it showed.** A node asked to settle and then lost two keepers. The other end approved, and stopped a minute later. The signature left when the
keepers came back, and the contract froze. No money was lost.

**Cause.** `Unanswered.holdsBack` asked whether the other end had just been heard, and not whether the signature could leave.

**Fix.** A party signs such a step only if it has saved in this block or the last, or if its last ping has left. An idle party writes the record before
it pings, so that ping leaves only after a save.

**Test.** `UnsavedWaitsTest.anAskerThatCannotSaveSignsNothingOnAnApproval`, which failed without the fix. `ContractRecordsTest` counts one more write
for a payer that has just started.

**Cost.** An idle party's payment takes one more write. An approval that reaches an idle asker takes one more round trip, so one that a person gives
at a node of 0.4.0, which does not know the ping, expires unsigned until that node is upgraded.

**Wrong guesses.** To ask only for a recent save would starve a party whose round trips take over a block, since each answer would come too late.
