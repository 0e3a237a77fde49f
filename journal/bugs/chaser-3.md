# chaser-3: behind nginx, pending payments hold up a Python program's other calls

**Open.** No fix has been tried, and no test in the project shows it yet.

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** A transfer took 27 s behind the documented config, and under a second without it.

**Cause,** by reading. nginx allows 128 calls on a connection, and the client has one connection.
