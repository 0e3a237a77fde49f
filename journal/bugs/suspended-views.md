# A view of the ledger did not age while its machine was suspended

A model that tested 0.5.0 left this as a lead, from reading the code. Nobody has shown it on the real system.

**Cause.** Freshness went by `System.nanoTime`, which stops during a suspension. A resumed node could take a view from before it for current, and sign.

**Fix.** `ViewClock` adds the time by which the calendar clock has jumped ahead. Probes, the parties' freshness, a node's lag and a keeper's all use it.

**Test.** `ViewClockTest` covers the clock. No test suspends a machine.

**Cost.** A clock that is put far forward makes a view stale until the next probe, which is a second at most.
