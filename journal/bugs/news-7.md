# news-7: a forked worker hangs if its parent has a Python client open

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** The child's call passed every time limit.

**Cause.** gRPC's threads do not survive a fork, and the client has no guard.

**Fix.** A client raises `RuntimeError` in any process that was forked from one that had made a client.

I first refused only if a client was still open. But with grpcio 1.78.1, a child that was forked just after a close hung in 19 runs of 20, and in none of 5 half a second later. gRPC winds down in its own time.

**Test.** `test_a_forked_child_is_refused_once_its_parent_has_made_a_client`.

**Cost.** A program that closed its client and forked later used to work, and must now spawn its workers.
