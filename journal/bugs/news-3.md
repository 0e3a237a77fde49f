# news-3: a CallFailed in a worker process hangs a Python program

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** The node refused at once, and the program's pool never returned.

**Cause.** `CallFailed` cannot be rebuilt from its pickled arguments.

**Fix.** `CallFailed` says how it is pickled.

**Test.** `test_a_failure_passes_between_processes`.
