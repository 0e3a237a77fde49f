# What a machine took for granted about its host

This covers field-7, assume-1, field-8 and field-5. The tests are `ContainersTest`, `JdkUpdateTest` and `HardenedHostTest`.

## That a process id means the same to everyone (field-7)

From another container, `status` called serving processes down, and `down` either said that nothing ran or signalled a stranger. The lock was seen to
be held, and then the id in the file was believed.

Now only locks say what runs, for the supervisor and for each process. An id counts only if that process has the lock file open. Noting a start time
and a namespace would also do, but it would change the file, and say nothing of a supervisor of an earlier release. A command that cannot see the
supervisor asks it by setting a file's time, which works on a full disk too. So `down` and `restart` work across containers.

## That the JDK stays as it is (assume-1)

After an update, the JDK's `jspawnhelper` refused the running supervisor, which could then start nothing. It now forks. If its JDK's folder has gone,
it asks the launcher for another. If there is none, `status` says `cannot_start`. Exiting was the other choice, but it would take every healthy
process down with it.

The test found two wrong guesses. Setting the property at the top of the `run` command had no effect, so it is on the command line. And the supervisor
died as it wrote its note on the missing JDK: a temporary file's random name needs `java.security`, from the folder that had gone.

## That code can run from `/tmp` (field-8)

The signature and TLS libraries were unpacked there at each start. Unpacking them into the process's folder, as RocksDB's was, would only move the need
to a volume that may be noexec too. The build now unpacks all four native libraries into `lib/native`, which takes 30 MB.

## That descriptors are plenty (field-5)

Only the peers' port knew of the limit on open files, so about 860 leaked API connections killed a node that was allowed 1,024. `Descriptors` now gives
each port a fixed share. A pool that all draw on would waste less, but strangers at one port could then shut out another. The cost is that under a
limit of 4,096 or less, peers get a quarter of it where they had half. From 34,816 up they have as many as before.

## That nobody has set a priority

The JVM's thread priorities are absolute, so as root they undid `nice`. They are now left off under `nice`, and the compiler's threads are lowered
from where the process stands.
