# A replica started on what could not work: runner-4, commas and other users' files

**Found by** models that operated 0.6.0.

**A changed number of seats (runner-4).** Three replicas restarted with five in their configs, and then survived no failure. Ratis counted by the
group in its log, and the digests by the config. `SeatCount` now compares them. Ratis's own file is not enough, since every start deletes it and the log
may be purged. So a replica that has caught up leaves an empty file `seats-N`, whose name no flipped byte changes. An empty disk knows nothing, so
replicas also give their number with their term, and one that differs takes no part and reports `seats_differ`.

**The refusal was not shown.** On real processes, `restart` then waited for two minutes and said only that the replica "does not answer". It reported its
last look, and on a busy machine a process that keeps stopping spends much of its time starting again. `up` and `restart` now keep the cause of the last
stop that they saw, until the process answers. They still wait, since some stops mend themselves. `BackgroundTest` failed without that.

**A comma in the path.** Ratis keeps its folders as one string, which it splits at commas and searches for variables. It is now handed the folder itself.

**Another user's file.** The error was the bare path, or the file was taken for damage. A start now checks its folder first, and names the file, its
owner and its mode. It does not list the archive, whose files grow with its age.

**Tests.** Every case of `ReplicaStartTest` failed without its fix.
