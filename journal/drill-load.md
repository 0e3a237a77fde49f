# How the drill offers load

**Problem.** The drill must offer 100,000 updates a second over 1.5 million contracts, on the
machine that it measures, and account for every request while nodes die under it.

**Options.** We built the third and reasoned about the others.

1. A thread and a call for each request. A unary call costs 33 to 106 µs, which is several cores
   at this rate.
2. A sender thread for each node. The ranking of live contracts and the counts would need locks.
3. One thread that owns all of that, wakes every 2 ms and sends one batch to each node. The audit
   reads the record on a second thread, so that a large block never delays a request.

**Measured**, against a stand-in server that answers at once, in the same JVM, with eight streams,
the full book and a skew of 0.99, on a 32-core machine at a load average of 53:

| five seconds at 100,000 a second | the driver's thread | p50 | p99 |
|---|---|---|---|
| first (cold) | 0.37 cores | 186 ms | 1,235 ms |
| second | 0.29 cores | 2.2 ms | 3.7 ms |
| third | 0.35 cores | 2.4 ms | 3.8 ms |

So about 2 ms of every latency in a report is the drill's own, and a timed phase needs a warm-up
before it. Planning the full market took 6.0 s and 193 MB. Hub 0 carried 379,975 of its contracts,
and there were 85,900 channels.

**No timers.** A request counts as failed from the moment it is offered until it is confirmed in
time, so one that is lost cannot be left out. One that was ever sent is repeated until it has an
outcome, however late, because the audit must know what happened. To keep those few, nothing is
sent to a node until it says that it is ready.

**The book.** A fixed number of outstanding opens is wrong somewhere: enough for 32 cores would
queue past arm-by on two. The number grows while replies are prompt and shrinks when they are not.

**Ends in different processes.** Drawing ends until they are on different processes would make the
book depend on the machine. Every contract joins an even trader and an odd one instead, and the
number of trader processes is even. The cost is a market with two sides.

**A wrong guess.** We took the drill's own list to say which leases were handed off. After a shared
deadline, 3 of 45 hand-offs failed because the hub that was asked had already forgotten the lease.
The drill now asks an end for the lease first, and draws again if it has a pot.
