# laggard-2: an end that is back a window before a deadline does not hand off a live lease

**Open.** No fix has been tried. 0.9.0 does the same.

**Found by** a model, on real processes, while it traced a missed deadline in the outside check.

**How it showed.** The hubs were dead and both ends paused. Leases whose deadlines came within a window of the ends' return were not handed off. Past its deadline a lease needs a closed channel. No money was lost.

**Cause.** A waking end with a mandate first waits a window to hear whether its hubs extended the lease, and that wait is not capped by the deadline that it knows.

**Why it is not a plain fix.** That deadline is usually out of date. With a cap, an end that wakes beside a slow hub would hand off leases that have been extended, for nothing.

**Test.** `LateWakingTest.andWithOne`, which is expected to fail.
