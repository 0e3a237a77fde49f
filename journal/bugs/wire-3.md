# wire-3: behind nginx, the Java client cuts its own streams after 1,000 calls

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** Its streams ended with `ClosedStreamException`, though all was well.

**Cause.** nginx retires a connection gracefully, and the client gives that one second.

**Fix.** A retired connection lasts as long as its calls. That alone made closing the client's factory wait for them, and so for ever with a stream. `ClosingWatch` therefore closes such a connection within a second.

**Test.** `KeelrowClientTest.aCallOutlastsAProxysGoodbye`, and `closingDoesNotWaitForSuchACall`.
