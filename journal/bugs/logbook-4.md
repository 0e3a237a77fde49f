# logbook-4: with a standby's address, a call from a future's callback stops the Python client

**Open.** No fix has been tried, and no test in the project shows it yet.

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** That thread and the others hung past every time limit.

**Cause,** by reading. `Copies._choose` waits for futures that only the same thread completes.
