# exit-1: a hub handed off from the wrong hop while its left neighbour was away

**Found by** a model that tested hubs and exits of 0.5.0 on real processes.

**How it showed.** After `lease hand-off`, a drain or a restart, the hub drew on the hop of the neighbour that worked. Only the absent one could then
repay it, so it waited six hours and closed a channel.

**Cause.** The hub knew of silence only from one ping, sent when a renewal failed. The other ways to a hand-off sent none, and a start counted as
having heard from everyone.

**Fix.** Before any hand-off with two open channels, the hub pings both neighbours in every block (`Probes`). One that has not answered for a sixth of
a window is silent. A planned hand-off begins to ask that much earlier, and one that is due at once waits for the answer, but never past the last
call. The same pings decide who is first in line.

**Test.** The three cases of `AbsentNeighbourTest` that begin `theOtherRepays`.

**Cost.** An operator's hand-off takes one more block, or five by default if the left neighbour is away. A closing channel's hand-offs wait for
nothing.

**Wrong guesses.** Starting a new count of silence for each lease would never have ended in a drain, where leases fall due in every block. So there is
one probe for each neighbour, which lasts while any lease asks.
