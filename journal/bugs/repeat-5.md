# repeat-5: a request became done when a mark of 0.5.0 was filed

**Found by** a model that tried to break the fixes for 0.6.0 on real processes.

**How it showed.** 0.5.0 had taken a mark under an id. After the upgrade a transfer under that id failed. Twenty marks later its repeat was `DONE`,
with no money moved. So was a request that was pending over a restart, and a mark on another contract that came after the filing.

**Cause.** A step that 0.5.0 saved has no digest. Filing it completed whatever record had its id, or else made one that stood for any mark.

**Fix.** Filing never changes another record. A pending one may be the step's own, as that of an open or of a mark that needed approval. So the step is
saved beside it, under a key that has the contract in it, and only a repeat on that contract finds it. A step with no record gets one that stands for
any mark on its own contract alone.

**Tests.** `ReusedIdsTest.aRequestUnderTheIdOfAnEarlierReleasesMarkIsNotDoneWhenThatIsFiled` and
`aMarkElsewhereDoesNotGetTheOutcomeOfAnEarlierReleasesMark` failed without the fix, as did each case of `RequestsTest`.
`anEarlierReleasesMarkThatWasApprovedIsNotMadeAgain` guards the other side.

**Cost.** A contract's ninth step writes one more record for its open. From then on each request on it that is not a mark takes one more read.

**Wrong guesses.** A first fix went by whether a client waited, which a restart forgets. We then thought that a record would have to say which release
made it. That would not have helped with a request that 0.5.0 itself left pending.
