# `restore` of a node with a standby made a third copy that served nothing

A model that tested 0.7.0 found it. `restore` said that the node was ready, while the copy on the old machine went on serving.

**Cause.** A copy whose config names a standby always began by standing by, and `restore` took that for ready.

**Fix.** `restore` leaves the note of [limit-11](limit-11.md). A copy with it catches up as a standby, and then takes over. `restore` succeeds only once
it serves, and says which copy is now its standby.

**Option that lost.** To fence at once, as a node with no standby does, would stop a healthy copy for the whole download. It was not built.

**Cost.** The replaced copy stands by, and does not exit, since it cannot tell a restored copy from its own standby. `restore` says to remove it.

**Test.** `TwoCopiesTest.aRestoredCopyTakesOverFromOneThatServes`. The finder's script is content with the word "standby" in the output, so it no longer
checks that.
