# news-2: a stalled reader of the logs stops the supervisor

**Open.** No fix has been tried, and no test in the project shows it yet.

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** With `--print-logs`, no process was restarted, and `/health` still passed.

**Cause,** by reading. `LogEcho` prints on the supervisor's only thread.
