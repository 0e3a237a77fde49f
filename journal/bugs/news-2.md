# news-2: a stalled reader of the logs stops the supervisor

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** With `--print-logs`, no process was restarted, and `/health` still passed.

**Cause.** `LogEcho` prints on the supervisor's only thread.

**Fix.** `keelrow run` writes both standard streams through `DroppingOutput`, which never waits. Echoing on another thread would not have done, since the supervisor's own lines go to the same collector.

**Test.** `StalledLogReaderTest`.

**Cost.** Output past 8 MB unread is dropped, with a line that says how much. The processes' own logs keep theirs.
