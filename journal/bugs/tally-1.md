# tally-1: an earlier `keeper serve` line displaced a later one, whose identity was then refused for good

**Found by** a model that tested the fix of [latch-1](latch-1.md) on real processes. No release had the lasting refusal.

**How it showed.** `keys new-identity` ran twice in a day, and the keepers' owner ran the second line before the first. The node was shut out, and so was its
fresh line.

**Cause.** A keeper took the order in which lines were run for the order of the identities.

**Fix.** `former.toml` notes when the line that changed a log's identity was signed. An earlier line is refused, and a later one is taken whichever identity it
names.

**Tests.** `ServeLinesTest.anEarlierLineDoesNotDisplaceALaterOneThatWasRunFirst` and `aLaterLineBringsBackAnIdentityThatAnOldCopyShutOut`.

**Cost.** If a node's clock was ahead when it changed identity, its next line is refused until that time, which is a day at most.

**What is left,** by reading. A keeper whose first line for a log was the later one has noted no change, and takes the earlier line for the rest of its day. A
fresh line puts that right.
