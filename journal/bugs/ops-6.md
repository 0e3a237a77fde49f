# ops-6: the start-up cache decided the exit code

**Found by** a model that tested that part of 0.5.0.

**How it showed.** On a full disk, a deposit was made and exited with 1.

**Cause.** The JVM recorded the cache as it exited, and its failure replaced the exit code.

**Fix.** The command line has no start-up cache. `Effects` also judges every failure by what the run has already changed.

**Test.** `ReleaseArchiveTest.itsProcessesShowItsVersionAndItsCommandsNeedNeitherALocaleNorACache` makes deposits under `ulimit -f`.

**Cost.** Every command starts more slowly. That was not measured.
