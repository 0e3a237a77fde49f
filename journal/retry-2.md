# retry-2: a log that had forked erased the keepers' good disks

**Found by** a model that tested this round's fixes. It is [known-8](known-8.md) the other way round.

**How it showed.** A node ran once on an empty disk and its keepers' old ones. When the keepers got their good disks back, the node refilled all
three with its short log, and no copy of a contract was left.

**Cause.** `CatchUp` compared only the origins of the two logs, and a fork has the same origin.

**Fix, in part.** A keeper now applies the node's test (`Lineage`) to a refill, to a peer's copy, and to the entries that would take it back to an
earlier copy. It refuses a signed position with a later epoch and a number that is not beyond what it knows to be saved, and logs why. It does not
compare with its committed position alone, because a liar can have made it copy a state that was never saved, and it must find its way back from that.
`Vault.saved` is the committed position if the keeper still has that entry, and otherwise what the node signed as saved in the seal.

**Still open.** A copy shows only its last position. If the forked log has grown past the number that the keeper knows to be saved, it looks like a
continuation, and still replaces the good one. So does any fork at a keeper that knows of nothing saved, because its last entry is the first of a run
or came in a refill, and is not in its retained log. A fix needs a copy to name the epochs that led to it, or the keeper to keep the records that it
replaces. Either changes a format, and the round had no time left for that.

**Test.** `LastCopyTest.aNodeThatRanOnOldKeepersDoesNotRefillTheirGoodDisks` and `aGoodDiskDoesNotCopyFromKeepersThatHaveForked` failed without the
fix. `norDoesOneWhoseLogHasGrownLongerThanTheirs` is expected to fail.

**Cost.** The node with the forked log waits until its operator chooses a log. No format changed.
