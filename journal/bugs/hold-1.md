# hold-1: a change of collateral tried only the old path, if its own node refused that

**Found by** a model that tested the code for 0.6.0 on real processes.

**How it showed.** After an unwind of a forward that held over half of its first channel, $2 million a side stayed locked, though another hub had room
at the same price. A top-up failed in the same way, and so did one whose hub had withdrawn its offer.

**Cause.** `MovePaths` put the old path first with none of the checks that a search makes. A lease that the first end itself refuses ends the move and
counts as no try, so each later move began with the old path again.

**Fix.** The old path comes first only if its hubs lend that much within the policy, none is one that the move is to leave, its channels are open, and
the first has room. Room now includes a term's interest, in a search too, so an open also passes over a hub with room only for its stake. A resize
that finds no other path still tries its own, so that it fails with the reason that it gave before.

**Test.** `OtherPathsTest`. Four of its five cases fail without the fix, and the fifth holds the reason.

**Cost.** A search asks room for a full lease length's interest, where a term may be an eighth shorter. An open that fits only by that margin now takes
another hub, or fails with `NO_PATH`. A resize can leave its hubs because its first channel is full for a moment.
