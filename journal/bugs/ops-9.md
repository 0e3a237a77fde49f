# ops-9: `keeper serve` commands overwrote each other

**Found by** a model that tested the operator's tools of 0.5.0.

**How it showed.** Three `keeper serve` lines were run at once. Each said that the keeper served its node, and the config had one of the three.

**Cause.** `Rewiring` read a config, edited it and replaced the file, with no lock.

**Fix.** `serve`, `forget`, `replace` and `retire` each hold a lock on `edit.lock` in the machine's folder from the read to the write (`EditLock`). The system
drops it if the command dies.

**Test.** `RewiringTest.commandsThatRunSideBySideAllTakeEffect`, with three processes of several threads each.

**Cost.** A machine's folder has one more file, which is empty.
