# wire-2: the command line waits out a frozen copy

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** A command took up to 87 s, though the standby served after 3 s.

**Cause.** `HttpChannel` cannot cancel a call.

**Fix.** Cancelling a call closes its connection. The download of a statement is still not cancelled, and ends after 90 s of silence.

**Test.** `HttpChannelTest.aCallThatIsCancelledEndsThoughItsNodeIsSilent`.
