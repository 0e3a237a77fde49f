# An open that waited for its turn could not be withdrawn

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** An open waited behind payments to a node that hung. `contract withdraw` said that no contract matched, and the trade then opened.

**The cause.** The party had no contract yet, and nothing looked in the queue.

**The fix.** A withdrawal takes with it the asks on that contract that the API still has, also those that it has lately turned away. The party saves the failure of one that it has not seen, so neither that try nor a
repeat can act. Such an ask has no id that a person could read, so an `ask` of 0 stands for it, and the command line tries that when it finds none.

**The test** is `WaitingAsksTest`, with `RepeatsTest.aWithdrawalFindsAnAskThatWaitsOrWasTurnedAway`.

**The cost.** A `contract withdraw` that finds nothing now sends one request.
