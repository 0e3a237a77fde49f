# logbook-3: with a standby's address, an async call from a callback stops the Java client

**Open.** No fix has been tried, and no test in the project shows it yet.

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** The call never returned, and nor did other clients' calls.

**Cause,** by reading. `NodeCopies.newCall` waits for the copies' answers on the thread that must read them.
