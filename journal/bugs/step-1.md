# step-1: an open failed as invalid just as a channel was opened

**Found by** a model that saw it once, just after the start of a node with an empty disk. Another then showed it on real processes. It reopened a
trader's channel 99 times under a stream of opens, and 20 of those failed so on 0.5.0. None did with the fix.

**How it showed.** An open failed with `INVALID`, "a hop names the wrong channel". If the new channel was between hubs, a hub declined it as `INVALID`.

**Cause.** A node's directory takes each block before its parties do. A first end chose its channels from the directory, and checked them against its
own records, which were a block behind. Its offer also carried the older height, so a hub did not wait for the block that made the channel.

**Fix.** The directory notes the block of its newest channel. While that is ahead of a party, the party drafts no lease, and a move that would fail is
tried again at the next block.

**Test.** Both cases of `NewChannelsTest` failed without the fix.

**Cost.** An open or a move may wait until its party has a block that the node already has.

**Wrong guesses.** The empty disk looked like the cause. But 332 starts on an empty disk, each followed by an open over old channels, showed nothing.
The first sighting left no log, so it is not known whether a channel was new then. I found no other way for a party to lack a funded channel.
