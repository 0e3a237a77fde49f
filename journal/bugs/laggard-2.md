# laggard-2: an end that was back a window before a deadline did not hand off a live lease

**Found by** a model, on real processes, while it traced a missed deadline in the outside check. 0.9.0 does the same.

**How it showed.** The hubs were dead and both ends paused. Leases whose deadlines came within a window of the ends' return were not handed off. Past its deadline a lease needs a closed channel. No money was lost.

**Cause.** A waking end with a mandate first waits a window to hear whether its hubs extended the lease, and that wait was not capped by the deadline that it knows.

**Fix.** Half a window before that deadline the end pings its hub. If the hub is silent, the end hands off a third of a window before the deadline, as it does for a spare lease. It first runs for a third of a window, and waits as much longer as its mail has.

**What lost.** [A plain cap](../alternatives/last-call-for-every-mandate.patch) handed off an extended lease of healthy hubs in all seven cases in which the news of it came late. A hub that answers needs no help, since it hands off by itself.

**Cost.** An extended lease is handed off for nothing if its end wakes in the minute before the old deadline, and its hub is silent or very slow then. A tester saw that for none of 35 leases beside healthy hubs, and for 3 beside hubs that ran a fifth of the time. That costs a fee, and the contract goes on. A missed deadline closes the channel, with all its leases.

**What is left.** An end that is back for under a third of a window, which is 20 s, still misses the deadline. So does one whose hub answers and does not hand off. The outside check then met another case once. An end came back ten blocks before the deadline that it knew, and its hubs hung just after that deadline, before it had
learnt of their extension. It took two leases for overdue, and closed their channels. No money was lost.

**Test.** `LateWakingTest`, which expects a quarter of a window to fail. On real processes, with a window of 20 blocks, leases with 8 blocks or more left were handed off in time, and those with 6 or fewer were not. Before the fix, those with 20 were missed.
