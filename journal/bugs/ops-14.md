# ops-14: `keelrow restart` never restarted a frozen process

**Found by** a model that tested the operator's tools of 0.5.0.

**How it showed.** For a paused node the command waited two minutes, and then said that the node went on trying. The same process was still there.

**Cause.** It sent one SIGTERM, and never a SIGKILL. It also refused a process that was down between two of the supervisor's tries, and took any pinned process
that had an id for one that served.

**Fix.** It kills the process after 10 s. For one that is down, it has the supervisor try at once, by setting the time of the `pid` file, which works on a full
disk. A pinned process is asked for its problems like any other. Only one of 0.4.0, which has no monitor, is taken on trust, and only once it listens.

**Test.** `RestartsTest` restarts a paused keeper, and one that is down after its config was mended. No test has a pinned process.

**Cost.** `status` now exits with 4 while a pinned process of 0.5.0 is not ready.
