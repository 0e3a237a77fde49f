# retest-6: a row that was amended just after a withdrawal forgot the withdrawn terms

**Found by** a model that tested the fix to [user-7](user-7.md) on real processes.

**How it showed.** A program withdrew a row's offer and at once imported the row at another price. Later it cancelled the row, and the first file was
imported again. The trade opened on the withdrawn terms, five times of five.

**Cause.** Only a pass noted the withdrawal. An import that came first changed the row's terms, and no later pass took the withdrawal for the row's.

**Fix.** An import or a cancellation first brings the row up to date with its own contract if that was withdrawn by hand, as it did if that had opened.

**Test.** `BlottersOnNetworkTest.termsThatWereWithdrawnByHandStayStoppedThoughTheRowIsAmendedAtOnce`.

**Cost.** None.
