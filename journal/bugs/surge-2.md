# surge-2: a node that waited for its keepers ran out of heap

**Found by** a model that tested 0.7.0. With two keepers down and 4,000 marks pending, a node with 256 MB died after 42 windows.

**Cause.** A party with an unsaved write went on repeating its proposals, and every copy was held until that save. Only writes counted towards a bound.

**Fix.** `CommitBarrier` counts what it holds. Once that is over 8 MB and a save has taken 5 s, parties with unsaved writes do nothing more, and the shard
refuses commands. Other parties go on, since some answers to the ledger need no save.

**Other options.** Dropping repeats would have left submissions and replies unbounded, and the barrier cannot tell a repeat from a first answer.

**Tests.** `LongWaitsTest.mailThatWaitsForTheKeepersIsBoundedAndThePartyGoesOnAfterwards` fails without the fix. The script and its control hold.

**Cost.** Commands get `OVERLOADED` earlier in a long outage.
