# gadfly-6: one member can fill the heaps of all its keepers

**Open.** No fix has been tried, and no test in the project shows it yet.

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** With 120 connections to each, it froze or killed all four. They still answered a stale claim in time, in three runs of three.

**Cause,** by reading. `Requests.onFrame` decodes and queues frames before any budget counts them.
