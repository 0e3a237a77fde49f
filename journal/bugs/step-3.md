# step-3: a pot that was judged late started a hub's wait again

**Found by** a model that followed a lead from [hold-3](hold-3.md), in the simulator. It was not run on real processes.

**How it showed.** An end sent a fast hand-off and went away, owing the hub interest. The hub had that interest at block 1,351, where `back_by` had
said 1,298. A neighbour that owed principal could likewise get almost twice its six hours. No money was lost.

**Cause.** The waits ran from the lease's last progress, and a verdict is progress. Only a verdict that came after the whole six hours started no new
wait, and the 48 hours for interest had no such rule.

**Fix.** Both waits run from when the verdict could first have come, which is a window after the hand-off or the arm-by. A neighbour still has three
windows after the verdict.

**Test.** All five cases of `LateVerdictsTest` failed without the fix. They also hold that no channel is closed before the wait is over.

**Cost.** If a verdict is late, a neighbour's channel is closed sooner than before, though never before the wait that the manual gives.

**Wrong guesses.** I first took it to concern only the wait for interest.
