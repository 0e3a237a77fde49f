# quorum-4: `recover` said "That loses no save" on the word of an old disk

**Found by** a model that tested 0.7.0. The node's disk was a copy from a clean stop, two keepers were blank and two away. The operator took that word,
and a repeated transfer paid $50,000 twice.

**Cause.** `Recovery.mayLoseSaves` answered two questions: whether a start goes on unasked, and whether a save may be lost.

**Fix.** It now answers only the second, and only from what keepers hold. See [the decision](../what-a-note-proves.md).

**Test.** `HiddenSaveTest.anOldNoteOfAStopInGoodOrderDoesNotProveThatNoSaveIsLost` fails without the fix.

**Cost.** After a true clean stop, `recover` warns of a loss that there is not.
