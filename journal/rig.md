# One rig for the drill and the check

**Problem.** Each had its own code to start a network, reach its nodes, and kill, pause, cut off, wipe or roll back a process. Both were on every server's class path.

| option | why not, or why |
|---|---|
| The check uses the drill's `LocalNetwork` | That is built from a scenario's market, which the check has none of. The check would also go on depending on the audit that it should be independent of. |
| **A small module, `rig`, that takes any blueprint** | Chosen. Each tool keeps only its own choice of faults and their times. |

The two differed in one way that mattered. The drill started a process at the end of *any* fault if it was not running, so one that crashed during a cut could have gone unnoticed.
The check started one only after a kill. The rig does as the check did. It also freezes a process for the check's 100 ms before it copies a disk, where the drill waited 50.

The tools' jars are in `lib/tools`. Libraries that only they use, such as picocli, stay in `lib`, which saves keeping a second list.
