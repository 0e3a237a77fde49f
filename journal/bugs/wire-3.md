# wire-3: behind nginx, the Java client cuts its own streams after 1,000 calls

**Open.** No fix has been tried, and no test in the project shows it yet.

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** Its streams ended with `ClosedStreamException`, though all was well.

**Cause,** by reading. nginx retires a connection gracefully, and the client gives that one second.
