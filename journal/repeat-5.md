# repeat-5: a failed request became done when a mark of 0.5.0 was filed (partly open)

**Found by** a model that tried to break this round's fixes on real processes.

**How it showed.** 0.5.0 had taken a mark under an id. After the upgrade a transfer under that id failed. Twenty marks later its repeat was `DONE`,
with no money moved.

**Cause.** A step that 0.5.0 saved has no digest, and filing it completed whatever record had its id.

**Fix.** Filing leaves a record that has failed, or whose client waits for something else. A pending record that nobody waits for, as after a restart,
is still completed. It cannot be told from that of an open, or of a mark that 0.5.0 had approved, and leaving those pending would let their repeats
happen again. Telling them apart needs a note in the record of which release made it.

**Test.** `RequestsTest`, whose first two cases failed without the fix. `itLeavesARequestThatNobodyWaitsForPending` is expected to fail.

**Cost.** None.

**Wrong guesses.** None.
