# logbook-3: with a standby's address, an async call from a callback stops the Java client

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** The call never returned, and nor did other clients' calls.

**Cause.** `NodeCopies.newCall` waits for the copies' answers on the thread that must read them.

**Fix.** On an I/O thread the call is made from another thread once the copies have answered, and `LaterCall` stands for it meanwhile. Using the last known copy at once would have been shorter, but that may have been replaced.

**Test.** `KeelrowClientTest.aCallbackMayMakeTheFirstCallToANodeWithAStandby`.
