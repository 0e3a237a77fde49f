# delta-4: a standby whose disk ended no sync said that it was ready

**Found by** a model that tested the storage of 0.9.0.

**How it showed.** Every sync hung at a standby, and `status` named no problem. When the serving copy died, nobody took over.

**Cause.** `DiskProbe` wrote a byte and never synced it. A standby's own first sync is in its takeover.

**Fix.** The probe syncs its byte. After 15 s such a process reports `disk_stalled`. A standby is then not ready, a switchover to it is refused, and a serving copy gives way to a sound standby.

**Test.** `DiskProbeTest.aFileThatTakesAWriteButNoSyncIsAFault`.

**Cost.** Each process syncs one byte in each of its folders, at most every two seconds.
