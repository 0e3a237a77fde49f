# The Java client cut its own stream after a fall-back to HTTP/1.1

A model found it in 0.8.0. Once a forwarder had closed one connection unanswered, a healthy stream ended at 30 s.

**Cause.** Armeria dialled again with HTTP/1.1. There a ping waits behind the open call, so it is never answered.

**Fix.** The client speaks only HTTP/2. Such a call fails as `UNREACHABLE`, and the next one dials afresh.

**Test.** `ConnectionsTest.theClientNeverFallsBackToHttp1`.
