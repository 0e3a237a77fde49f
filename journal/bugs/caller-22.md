# caller-22: with TLS, the command line still waited out a frozen copy

**Found by** a model that tested the fix of [wire-2](wire-2.md) on real processes.

**How it showed.** A command that began while the serving copy was frozen hung for 83 s after the standby served.

**Cause.** A cancelled call closed its connection, but the JDK's cannot be closed before its handshake ends.

**Fix.** A call runs on a thread of its own, and its caller waits for the answer or the cancellation. The JDK's `HttpClient` can cancel, but was not tried, since this class exists to make a command start quickly.

**Test.** `HttpChannelTest.aCallThatIsCancelledEndsThoughItsNodeIsSilent`, with `https`.
