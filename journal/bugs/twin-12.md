# A copy that was stopped in good order often failed to hand over

A model that tested 0.7.0 found it. On busy cores the standby waited as for a crash after half of all stops. It is also the likely cause of one failure
of `StandbyTest` under load, in which the standby did not take over at a restart.

**Cause.** The resignation was only queued for an I/O thread, and Netty closes a stopping thread's channels before it runs its tasks.

**Fix.** `Transport.close` lets each thread run what it has first, so this holds for every process's last frames. A stop can take a second more for
each thread that is stuck.

**Test.** `TransportTest.aFrameSentJustBeforeTheCloseIsWrittenThoughItsThreadIsBusy`.
