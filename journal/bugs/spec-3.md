# spec-3: preflights with no token ran a node out of memory

**Found by** a model that tested 0.7.0. About 74,000 pipelined `OPTIONS` requests, whose answers were never read, killed a node.

**Cause.** Standbys added a layer for other origins outside `Gate`, which had been the first to see every request. That layer answers preflights itself,
so nothing counted them.

**Fix.** `Gate.around` now builds both layers, and counts a preflight as it does any call with no token. The server has that one decorator.

**Other options.** Swapping the two layers is shorter, but a refusal would then lack the headers that let the other copy's console read it.

**Test.** `ConnectionsTest.aConnectionThatLeavesTooManyPreflightsUnreadIsClosed` fails without the fix.

**Cost.** None.
