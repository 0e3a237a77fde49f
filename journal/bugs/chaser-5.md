# After `recover` on a node that never ran, an old folder began a second log

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** A planned node lost its `data` before its first start, and was recovered. It then transferred $50,000. Its folder and its keepers' disks went back to just after the
`recover`. The node served on an empty log, and a repeat of the request paid again.

**Cause.** `recover` wrote its yes to `data/last-save`, where no guard of [sifter-5](sifter-5.md) looked at it. A copy from just after any recovery could refill blank keepers, however late.

**Fix.** [Only the running process holds the yes](../permissions-in-memory.md). A yes that an earlier release left on a disk is taken off it at the next start.

**Tests.** `LastSaveTest` and `RecoverTest.aYesIsOnNoDiskAndOnlyARunningNodeTakesOne`. The script that showed it ran `recover` on a stopped machine, which is now refused. So it was ported to
start the machine first, and to copy the folder both before and just after the yes.

**Cost.** `recover` needs the machine to run, and must be run again if the node restarts before it serves.
