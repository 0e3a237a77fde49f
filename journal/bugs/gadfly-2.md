# gadfly-2: one lying keeper turns a restart of a node with a standby into an outage

**Open.** No fix has been tried.

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** It sent zeros slowly. Each start read them for 130 s and was fenced by the other copy, so neither served for nine minutes.

**Cause,** by reading. A start reads 32 MB from any keeper that claims more before it checks an entry.

**Test.** `RestoreTest.aKeeperIsGivenUpAtItsFirstForgedEntry`, which is expected to fail. It counts what is read, and does not time a start.
