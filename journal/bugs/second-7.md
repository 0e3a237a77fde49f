# second-7: a blotter rewrote an index's name to a form that an old publisher never posts

**Found by** a model that tried to break the fixes for 0.6.0 on real processes.

**How it showed.** With the publisher on 0.5.0, both desks' blotters composed the name's accent, and the forward got no values. The same files worked
on 0.5.0.

**Cause.** The fix of [known-10](known-10.md) counted on the publisher's node to post the composed form too.

**Fix.** A row takes a form that is posted, and otherwise keeps its own. If that has an accent apart from its letter, the row waits, and says why,
until the publisher has posted it.

**Test.** `BlotterImportTest.anIndexThatIsNotPostedYetKeepsItsOwnWayToWriteAnAccent`, which failed with the fix undone. The finder's script now gives no verdict, since it waits for an open that no longer comes before the first
post.

**Cost.** Such a row does not open before the index's first post, unless its name is written in the composed form.

**Wrong guesses.** I forgot that publishers upgrade when they like.
