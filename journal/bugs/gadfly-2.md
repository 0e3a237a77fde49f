# gadfly-2: one lying keeper turned a restart of a node with a standby into an outage

**Found by** a model that tested 0.9.0 on real processes. The liar claimed a later log, offered an old copy, and then sent zeros slowly. Each start read them for 130 s and was fenced by the
other copy, so neither served for nine minutes. With a new mock, a switchover had not ended after 60 s.

**Cause.** A start read 32 MB after a copy before it checked an entry. That was only half of it. A liar can read the true entries from its peers, and with those the outage was the same. A start
gave up its disk for any keeper's full copy, and read that to its end even when the other keepers had long been enough.

**Fix.** Each reply is checked before the next is asked for, at a node and at a keeper. A start goes on with a copy over its disk only while it needs one: the other keepers are not yet enough, and
either another has failed to help or none other claims more. A keeper that has failed gets no second turn once the others are enough.

**Cost.** A disk that does need a full copy turns the first offer down, and logs a warning for that.

**What is left.** A node with an empty disk, or one that is too old for entries, may still get its copy from the liar at 250 kB a second, as [the protocol](../../docs/protocol.md#what-one-lying-keeper-can-do) says.

**Tests.** `SourcesOfAStartTest`, `RestoreTest.aKeeperIsGivenUpAtItsFirstForgedEntry` and `aTrueCopyIsGivenUpOnceTheStartNoLongerNeedsIt`. With the mock's zeros, the switchover took 2.6 s.
