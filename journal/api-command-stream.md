# Commands in volume

**Problem.** The peak asks for 100,000 updates a second, and at 20,000 all processes together may use 300 µs an update.
A unary gRPC call was known to cost 33 to 106 µs, so volume needs a stream whose cost is a few microseconds a command.

**Design.** One bidirectional stream carries batches for any parties, and lives on one event loop. A command costs one small
object in a set. Shard threads put replies on a shared queue, and the first of them wakes the loop. One tick every 100 ms
finds elapsed waits, and scans the set only when the earliest one is due. One result message is in flight at a time, so
results gather by themselves when the client is slow. The stream is not read while 100,000 results are outstanding.

**Pacing results, tried and dropped.** Waking a thread is dear on this machine, so we expected that draining the queue on
a 2 ms timer would save CPU (`alternatives/api-paced-results.patch`). We measured both with a stand-in host whose four
threads answer every 3 ms, two streams over loopback, and a batch every 2 ms on each. Each range is four 5 s runs in two
alternating JVMs, on a 32-core machine that other work kept at a load of 60 or more.

| | rate | API thread CPU a command | messages a second | mean latency |
|---|---|---|---|---|
| wake on the first reply | 100,000 | 2.2 to 3.3 µs | 762 to 849 | 2.2 to 2.7 ms |
| 2 ms timer | 100,000 | 2.4 to 3.7 µs | 740 to 779 | 2.8 to 2.9 ms |
| wake on the first reply | 5,000 | 21 to 27 µs | 783 to 936 | 1.4 to 1.7 ms |
| 2 ms timer | 5,000 | 28 to 36 µs | 802 to 848 | 2.2 to 2.3 ms |

The guess was wrong: replies already come in groups, one for each commit, so the timer saved few messages, added wake-ups of
its own, and cost latency.

**Pending, not failed.** A node that is overloaded or starting cannot tell whether an earlier try of a request went
through. So `OVERLOADED` and `NOT_READY` come with the outcome `PENDING`, even when this try was turned away at the door.
