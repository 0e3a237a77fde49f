# prober-1: a standby that waited for its operator's token stopped the command line

**Found by** a model that tried to break the fixes of 0.10.0 on real processes, before its release.

**How it showed.** After the fix of [chaser-4](chaser-4.md), a copy whose `operator.token` was deleted had none while it stood by. With both copies in one folder, every command failed with "no such file", `switchover` too. Its warning also went on advising to delete the other copy's file.

**Cause.** The command line read each copy's token before it knew which serves. A standby cannot read its records, so it cannot tell that the revocation has been saved.

**Fix.** A copy with no file is asked with the other's token. The warning says to delete the other file unless that has been done.

**Test.** `StandbyTest`.

**Cost.** None.
