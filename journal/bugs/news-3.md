# news-3: a CallFailed in a worker process hangs a Python program

**Open.** No fix has been tried, and no test in the project shows it yet.

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** The node refused at once, and the program's pool never returned.

**Cause,** by reading. `CallFailed` cannot be rebuilt from its pickled arguments.
