# A swamped node with many parties did not recover

A model saw 74,000 replies still owed 100 s after a load had ended, on 115 machines. On one machine, a slow node of 500 traders and its peer owed 106,000 after 45 s.

**Cause.** Marks were repeated on the word of an ask that had passed their queue. And each party's queue was too small to show an overload, so few were refused, and all went on without credit after 20 s.

**Fix.** The ask waits with the marks, and [all parties' queues for one node are measured together](../late-peers.md#marks-for-a-slow-node-with-many-parties).

**Test.** `LatePeersTest.proposalsAreRepeatedOnlyOnceTheirOwnQueueHasBeenReadPastThem`, and the tests of thousands of parties in `AdmissionTest`.
