# A node's heap grew with each segment of events

**Found by** a model's soak of 0.7.0 (surge lead 1). By its arithmetic, 1,000 busy traders added up to 2 MB a day, for good.

**Cause.** `Segments` kept on the heap where each party's run lies in each segment. Events are never retired. Each start also read every segment's table
again to make that map.

**Fix.** `RunIndex` keeps it in a RocksDB of its own, `history/runs`, as `PackedRecords` does for requests. A start goes on from it. If it is lost or damaged it
is made again from the segments, and reads get `NOT_READY` meanwhile. The heap keeps one number for each party, so that a read of recent events does not
ask the database.

**Test.** `SegmentsTest.theHeapDoesNotGrowWithThePartiesInEachSegment` adds 200,000 runs in ten segments.

| | live heap added | the test's time |
|---|---|---|
| Before | 26.7 MB | 4.6 s |
| After | 1.7 MB | 4.3 s |

Each was run once, on a busy machine. The list of segments is still on the heap, with one entry for each 4 MB of events.

| option | verdict |
|---|---|
| Arrays in place of objects | About a quarter of the heap, and it still grows. Not built. |
| One bit for each party and segment, and a search through the segments' tables | It needs runs in the order of their segments, which a file of 0.6.0 that is put back breaks. Not built. |
| A database that each start makes afresh | It is simpler, but a start's work would still grow with age, and a party whose last events are old waits for that. |
| **A database that lasts** | Chosen. Its cost is that it can be ahead of a log that was recovered, so a run counts only while the log lists its segment. |
