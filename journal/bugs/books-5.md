# books-5: a save that was stuck counted as one that had just been made

**Found by** a model that tried to break the fix of [books-1](books-1.md) on real processes, before 0.6.0 was released.

**How it showed.** As books-1, if the asker had any write waiting for its keepers, such as that of a transfer of $1 that had come in.

**Cause.** I had asked whether the party needed a write to show that it saves. With one waiting it needs no other, but it has shown nothing yet.

**Fix.** A party signs only if a write of this block or the last is saved, or the newest write before its last ping is.

**Test.** The second case of `UnsavedWaitsTest.anAskerThatCannotSaveSignsNothingOnAnApproval`, which failed without the fix.

**Cost.** None beyond books-1's.

**Wrong guesses.** I reused a method that had changed its meaning since I wrote it, and went by its name.
