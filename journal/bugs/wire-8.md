# The Python client took a proxy's own 404 for the node's refusal

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** Behind an nginx that answered 404 while its node was down, `execute` raised `INVALID` for a transfer that was then made, and `events` ended.

**The cause.** gRPC turns HTTP 404 into `UNIMPLEMENTED`, which both clients read as a call that the node does not have.

**The fix.** That status is a refusal only with a gRPC server's own words, "Method not found". Otherwise the node is unreachable. The clients also returned the last try's `retry_after_ms`, which lets a caller drop the
request, though an earlier try had been taken. They now clear it then.

**The test** is `ErrorsTest`, with Python's `test_outcomes.py`.

**The cost.** None.
