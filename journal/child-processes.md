# Leaving nothing running

A demo or drill starts nine or more JVMs, and may itself be killed with SIGKILL while a fault has one of them paused.

| option | why not |
|---|---|
| A shutdown hook in the parent | It does not run on SIGKILL. |
| Each child exits when its standard input closes | A paused child reads nothing. Argued, not built. |
| Linux's parent-death signal | Not on macOS, and tied to the thread that forked. Argued, not built. |
| **A one-line shell for each child, which holds a pipe from the parent and kills the child when it closes** | Chosen. `ProcessesTest` kills a parent whose child is paused. |

So there is one way to run a process. `up` detaches only the supervisor, and a file lock says whether that is alive, since
a stored process id may have been reused.

A trap: `-XX:+ExitOnOutOfMemoryError` exits with 3, which is also how a node says that it was fenced and must not be
restarted. A process that runs out of memory now kills itself instead.

## The details in 0.7.0

`restart` kills a process that has not stopped in 10 s. `/tmp` may be read-only or noexec. After an update of the JDK, each process takes the new one
at its next start. `down` also works from another container that has the folder, and so do `status` and `restart` if they can reach the processes'
monitors.
