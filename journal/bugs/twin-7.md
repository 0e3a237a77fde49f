# Each turn that a copy had served stayed on its heap

A model that tested 0.7.0 found it. A hub with 512 MB ran out of memory by its fifth or sixth switchover.

**Cause.** Armeria's static caches of routes held each closed server's services, and through them the whole node.

**Fix.** Both caches are off. The API has a few dozen routes, which are now looked up for each call. That cost was not measured.

**Tests.** `EndedTurnTest.nothingKeepsTheNodeOfAClosedServer`, and `TwoCopiesTest.switchoversUnderLoadLeaveNoEndedTurnOnTheHeap`, which counts the nodes
on a real process's heap and so catches any other holder.
