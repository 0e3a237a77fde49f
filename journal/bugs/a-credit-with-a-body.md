# A caller could cut a member from its relay with one large credit

**Found by** a model that tested 0.7.0, which saw it once.

**How it showed.** A `CREDIT` frame of 600 kB made the callee close its whole connection to that relay.

**Cause.** The relay counts only `DATA` against a tunnel's window, and passed a credit on with whatever followed its header.

**Fix.** Any other frame with a body ends its own tunnel.

**Test.** `RelayTest.aCreditWithABodyEndsItsTunnelAndIsNotPassedOn` failed before the fix. It has real sockets in one process.

**Cost.** None.
